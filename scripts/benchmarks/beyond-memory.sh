#!/usr/bin/env bash
# Measures a model of 20M rows, of which 2M are in use and 1.35M fit in memory. Prints each case's summary, the latency of
# its admitted requests, and the disk traffic of its load, warm-up included. Requires jq.
#
#   scripts/benchmarks/beyond-memory.sh 'BENCH_OPTIONS'...
#   scripts/benchmarks/beyond-memory.sh '--score-rate 4000 --warmup-seconds 30 --seconds 30'
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"

read_counters() {
  local role metric
  for role in trainer replica; do
    for metric in reads written_bytes; do
      sum_metric "tuvalu_table_disk_${metric}_total" "$role-0" "$role-1"
    done
  done
}

start_cluster --replicas 2 --set table.max_memory=192MiB --set table.max_disk=6GiB --set table.segments=64
for case_options in "$@"; do
  read -ra bench_options <<<"$case_options"
  echo "# $case_options"
  run_bench --rows 20000000 --popularity active-set --event-rate 200000 "${bench_options[@]}" &
  wait_for_bench_load
  start_seconds=$SECONDS
  mapfile -t before < <(read_counters)
  wait
  mapfile -t after < <(read_counters)
  printf '  admitted p99 %s ms; in %d s, trainers read %dk pages and wrote %d MB, replicas %dk and %d MB\n' \
    "$(jq '.score_ms.success_p99 // 0 | round' "$report_file")" $((SECONDS - start_seconds)) \
    $(((after[0] - before[0]) / 1000)) $(((after[1] - before[1]) / 1000000)) \
    $(((after[2] - before[2]) / 1000)) $(((after[3] - before[3]) / 1000000))
done
