#!/usr/bin/env bash
# Times a snapshot and a restore of a local cluster, and compares a load during a restore with the same load alone.
# Requires jq.
#
#   scripts/benchmarks/snapshot.sh [ROW_COUNT]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
load=(--rows "${1:-10000000}" --event-rate 10000 --score-rate 200 --warmup-seconds 3 --seconds 20)
snapshot_directory=$work_directory/snapshot

# Prints the CPU seconds that all nodes have used.
read_cluster_cpu_seconds() {
  jq --raw-output '.nodes[] | "/proc/\(.pid)/stat"' "$cluster_directory/cluster.json" | xargs cat |
    awk -v ticks="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%.0f\n", sum / ticks }'
}

time_command() {
  local start_seconds TIMEFORMAT="$1: %1R s, with %1U + %1S CPU s in the command"
  start_seconds=$(read_cluster_cpu_seconds)
  time "$tuvalu" "$1" "$snapshot_directory" --dir "$cluster_directory"
  echo "$1: $(($(read_cluster_cpu_seconds) - start_seconds)) CPU s in the nodes"
}

start_cluster --replicas 2
run_bench "${load[@]}"
for _ in 1 2 3; do
  rm -rf "$snapshot_directory"
  time_command snapshot
  time_command restore
done
du --bytes "$snapshot_directory"

echo "The load alone:"
run_bench "${load[@]}" --skip-preload
echo "The load during a restore, which undoes events and so fails the audit:"
run_bench "${load[@]}" --skip-preload &
wait_for_bench_load
time_command restore
wait
