#!/usr/bin/env bash
# Sends ten times as many new IDs as the model's row capacity to three trainers with a small table.max_memory, and samples
# the size of every trainer and replica once per capacity. One trainer is killed at 40% of the run and started again at 60%.
# The closing audit compares the digests of all copies. Requires jq and curl.
#
#   scripts/benchmarks/memory-limit.sh [MAX_MEMORY [NEW_IDS_PER_SECOND]]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
max_memory=${1:-512MiB}
new_id_rate=${2:-100000}
table_nodes=(trainer-{0,1} replica-{0,1})

print_sample() {
  local node
  printf '%d s: replica rows %d; evicted by trainer-0 %d; table MiB' "$1" "$(sum_metric tuvalu_table_rows replica-0)" \
    "$(call_node trainer-0 /v1/status | jq --raw-output .evicted_row_count)"
  for node in "${table_nodes[@]}"; do
    printf ' %d' $(($(sum_metric tuvalu_table_memory_bytes "$node") >> 20))
  done
  printf '; resident MiB'
  for node in "${table_nodes[@]}"; do
    printf ' %d' $(($(ps -o rss= -p "$(get_node_field "$node" pid)") >> 10))
  done
  echo
}

# ZGC grows a heap to its limit before it collects often, which would hide a leak in the resident size.
export TUVALU_JAVA_OPTS="-Xmx1g ${TUVALU_JAVA_OPTS:-}"
start_cluster --trainers 3 --set "table.max_memory=$max_memory"
row_capacity=$(sum_metric tuvalu_model_row_capacity trainer-0)
sample_seconds=$((row_capacity / new_id_rate + 1))
echo "Row capacity $row_capacity: $(call_node trainer-0 /v1/status | jq --raw-output .row_capacity_reason)"
run_bench --rows 100000 --event-rate $((2 * new_id_rate)) --new-id-rate "$new_id_rate" --score-rate 200 \
  --expiring user,clip,author,category --warmup-seconds 5 --seconds $((10 * sample_seconds)) &
wait_for_bench_load
start_seconds=$SECONDS
for sample in {1..10}; do
  sleep $((start_seconds + sample * sample_seconds - SECONDS))
  print_sample $((sample * sample_seconds))
  if ((sample == 4)); then
    kill -KILL "$(get_node_field trainer-2 pid)"
  elif ((sample == 6)); then
    "$tuvalu" start --dir "$cluster_directory" trainer-2 >/dev/null
  fi
done
wait
"$tuvalu" verify --dir "$cluster_directory" | tail -n 1
