#!/usr/bin/env bash
# Trains Tuvalu and Vowpal Wabbit (--lrq, rank 16) on the same synthetic events, and prints the events per CPU second
# of each. Installs the peer from conda-forge, which requires micromamba.
#
#   scripts/benchmarks/peers/vowpal-wabbit.sh [ROW_COUNT [EVENT_COUNT [EVENTS_PER_SECOND]]]
set -euo pipefail

peers=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
row_count=${1:-1000000}
event_count=${2:-5000000}
event_rate=${3:-200000}

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
# The package imports pkg_resources, which later versions of setuptools lack.
micromamba create --yes --quiet --prefix "$work_directory/peer" --channel conda-forge \
  vowpalwabbit=9.10.0 numpy 'setuptools<80' >&2

"$peers/../run.sh" TrainingBenchmark "$row_count" "$event_count" "$event_rate" "$work_directory/events.txt"

# Prints the CPU seconds of one run, the interpreter's start included.
time_peer() {
  local TIMEFORMAT='%U %S'
  { time "$work_directory/peer/bin/python" -m vowpalwabbit --quiet --loss_function logistic -b 24 --lrq uc16 "$@"; } \
    2>&1 | awk 'END { print $1 + $2 }'
}

# Tuvalu's figures exclude parsing, so the peer is measured from its binary cache, which its first run writes.
input=(--data "$work_directory/events.txt" --cache_file "$work_directory/events.cache")
time_peer "${input[@]}" >/dev/null
startup_seconds=$(time_peer --data /dev/null)
for _ in 1 2 3; do
  awk -v events="$event_count" -v seconds="$(time_peer "${input[@]}")" -v startup="$startup_seconds" \
    'BEGIN { printf "Vowpal Wabbit: %d events per CPU second\n", events / (seconds - startup) }'
done
