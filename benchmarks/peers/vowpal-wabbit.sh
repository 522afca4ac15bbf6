#!/usr/bin/env bash
# Trains Tuvalu and Vowpal Wabbit (--lrq, rank 16) on the same synthetic events, and prints the events per CPU second
# and the predict-then-learn log loss of each. Installs the peer from conda-forge, which requires micromamba.
#
#   benchmarks/peers/vowpal-wabbit.sh [ROW_COUNT [EVENT_COUNT [EVENTS_PER_SECOND]]]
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

# Prints the CPU seconds of one run, the interpreter's start included, and leaves the peer's output in peer.log.
run_peer() {
  local TIMEFORMAT='%U %S'
  { time "$work_directory/peer/bin/python" -m vowpalwabbit "$@" \
    --loss_function logistic -b 24 --lrq ug16 --ftrl --ftrl_alpha 0.2 --ftrl_beta 1 \
    &>"$work_directory/peer.log"; } 2>&1 | awk '{ print $1 + $2 }'
}

# Tuvalu's figures exclude parsing, so the peer is measured from its binary cache, which this first run writes.
run_peer --data "$work_directory/events.txt" --cache_file "$work_directory/events.cache" >/dev/null
startup_seconds=$(run_peer --data /dev/null)
for _ in 1 2 3; do
  seconds=$(run_peer --cache_file "$work_directory/events.cache")
  awk -v events="$event_count" -v seconds="$seconds" -v startup="$startup_seconds" '/^average loss/ {
    printf "Vowpal Wabbit: %d events per CPU second, log loss %.4f\n", events / (seconds - startup), $4
  }' "$work_directory/peer.log"
done
