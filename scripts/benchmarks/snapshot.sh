#!/usr/bin/env bash
# Times a snapshot of a local cluster under load, and its restore into a new cluster of the same layout.
# Requires jq.
#
#   scripts/benchmarks/snapshot.sh [ROW_COUNT [EVENT_RATE]]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
snapshot_directory=$work_directory/snapshot
load_seconds=${LOAD_SECONDS:-30}

# Prints each node's role and CPU seconds, negated if $1 is -1.
read_cpu_seconds() {
  local role pid
  jq --raw-output '.nodes[] | "\(.role) \(.pid)"' "$cluster_directory/cluster.json" | while read -r role pid; do
    awk -v role="$role" -v factor="$1" -v ticks="$(getconf CLK_TCK)" '{ print role, factor * ($14 + $15) / ticks }' "/proc/$pid/stat"
  done
}

# Runs snapshot or restore, and prints its rate and the CPU seconds of the command and of each role.
time_command() {
  local TIMEFORMAT="%R %U %S" start_seconds
  start_seconds=$(read_cpu_seconds -1)
  { time "$tuvalu" "$1" "$snapshot_directory" --dir "$cluster_directory" >/dev/null 2>&3; } 3>&2 2>"$work_directory/time"
  awk -v name="$1" -v rows="$(jq .row_count "$snapshot_directory/manifest.json")" \
    '{ printf "%s: %d rows in %.1f s, %.2fM rows/s; CPU s: command %.0f", name, rows, $1, rows / $1 / 1e6, $2 + $3 }' "$work_directory/time"
  { echo "$start_seconds" && read_cpu_seconds 1; } | awk '{ sums[$1] += $2 } END { for (role in sums) printf " %s %.0f", role, sums[role]; print "" }'
}

start_cluster --replicas 2
run_bench --rows "${1:-50000000}" --event-rate "${2:-200000}" --score-rate 1000 --warmup-seconds 5 --seconds "$load_seconds" &
wait_for_bench_load
sleep 6
time_command snapshot
wait $!

"$tuvalu" down --dir "$cluster_directory" >/dev/null
rm -rf "$cluster_directory"
start_cluster --replicas 2 --config "$snapshot_directory/model.conf"
time_command restore
