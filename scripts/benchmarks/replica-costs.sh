#!/usr/bin/env bash
# Measures a replica process: scoring requests per CPU second, CPU per million applied rows, and catch-up under writes.
# Requires jq and curl.
#
#   scripts/benchmarks/replica-costs.sh [ROW_COUNT]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
row_count=${1:-20000000}

get_replica_cpu_nanos() {
  sum_metric process_cpu_time_ns_total replica-0
}

get_changed_row_count() {
  sum_metric tuvalu_step_rows_total trainer-{0,1}
}

count_serving_shards() {
  call_node replica-1 /v1/status | jq '[.shards[] | select(.state == "serving")] | length'
}

measure_apply() {
  local cpu_nanos changed_row_count
  cpu_nanos=$(get_replica_cpu_nanos)
  changed_row_count=$(get_changed_row_count)
  sleep 8
  echo "Tuvalu: $((($(get_replica_cpu_nanos) - cpu_nanos) / ($(get_changed_row_count) - changed_row_count)))" \
    "CPU ms per million applied rows"
}

# Prints the rate from the replica's first request for a segment, and from the command that launches its JVM.
measure_catch_up() {
  local launch_nanos load_nanos end_nanos
  kill -KILL "$(get_node_field replica-1 pid)"
  sleep 1
  launch_nanos=$(date +%s%N)
  "$tuvalu" start --dir "$cluster_directory" replica-1 >/dev/null
  until [[ $(count_serving_shards) == 16 ]]; do
    sleep 0.05
  done
  end_nanos=$(date +%s%N)
  load_nanos=$(awk '/Loading a snapshot/ { print $1 }' "$cluster_directory/logs/replica-1.log" | date --file - +%s%N |
    awk -v launch="$launch_nanos" '$1 > launch && !found++')
  echo "Tuvalu: $((row_count * 1000000000 / (end_nanos - load_nanos))) rows/s of catch-up," \
    "$((row_count * 1000000000 / (end_nanos - launch_nanos))) with the start of the process"
}

# The default donor rate protects a small machine's network, and limits one donor to 6M rows/s.
start_cluster --set frontend.io_threads=2 --set catch_up.donor_rate=4GiB
measure_scoring --rows "$row_count" --score-rate 12000 --seconds 10 --popularity zipf
measure_scoring --rows "$row_count" --score-rate 12000 --seconds 10 --popularity uniform --warmup-seconds 3
run_bench --rows "$row_count" --event-rate 1000000 --score-rate 0 --freshness-rate 1 --auc-rate 0 --faulted replica-1 \
  --warmup-seconds 10 --seconds 65 >&2 &
wait_for_bench_load
sleep 14
for _ in 1 2 3; do
  measure_apply
done
for _ in 1 2 3; do
  measure_catch_up
done
wait
