#!/usr/bin/env bash
# Sends 10,000 new IDs per second (36M per hour) with a TTL of 30 s, and samples the size of every node once per TTL.
# The closing audit compares the digests of all copies. Requires jq and curl.
#
#   scripts/benchmarks/expiry.sh [TTL_COUNT]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
ttl_count=${1:-12}
ttl_seconds=30
table_nodes=(trainer-{0,1} replica-{0,1})
all_nodes=("${table_nodes[@]}" ingest-{0,1} storage-{0..3} coordinator-{0..2})

print_sample() {
  local node
  printf '%d s: thousand rows' "$1"
  for node in "${table_nodes[@]}"; do
    printf ' %d' $(($(sum_metric tuvalu_table_rows "$node") / 1000))
  done
  printf '; table MiB'
  for node in "${table_nodes[@]}"; do
    printf ' %d' $(($(sum_metric tuvalu_table_memory_bytes "$node") >> 20))
  done
  printf '; resident MiB'
  for node in "${all_nodes[@]}"; do
    printf ' %d' $(($(ps -o rss= -p "$(get_node_field "$node" pid)") >> 10))
  done
  echo "; disk MiB $(du -sm "$cluster_directory"/data/* 2>/dev/null | cut -f 1 | xargs)"
}

# ZGC grows a heap to its limit before it collects often, which would hide a leak in the resident size.
export TUVALU_JAVA_OPTS="-Xmx1g ${TUVALU_JAVA_OPTS:-}"
start_cluster --set feature_defaults.ttl=${ttl_seconds}s --set checkpoint.interval=${ttl_seconds}s
run_bench --rows 100000 --event-rate 20000 --new-id-rate 10000 --score-rate 200 --expiring user,clip,author,category \
  --warmup-seconds 5 --seconds $((ttl_count * ttl_seconds)) &
wait_for_bench_load
start_seconds=$SECONDS
for ((sample = 1; sample <= ttl_count; sample++)); do
  sleep $((start_seconds + sample * ttl_seconds - SECONDS))
  print_sample $((sample * ttl_seconds))
done
wait
