#!/usr/bin/env bash
# Drains and restarts a trainer and an ingest node under load, and prints the worst freshness and acknowledgement during
# each step. A restarted node receives its share of the work back, like one that joins. Requires jq and curl.
#
#   scripts/benchmarks/hand-over.sh [EVENT_RATE] [STEP_SECONDS]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
event_rate=${1:-500000}
step_seconds=${2:-20}
warmup_seconds=10
steps=("drain trainer-0" "start trainer-0" "drain ingest-0" "start ingest-0")

start_cluster --trainers 3
run_bench --rows 1000000 --event-rate "$event_rate" --score-rate $((event_rate / 100)) \
  --faulted trainer-0 --faulted ingest-0 --warmup-seconds $warmup_seconds --seconds $((${#steps[@]} * step_seconds)) &
wait_for_bench_load
start_seconds=$((SECONDS + warmup_seconds))
offsets=()
for index in "${!steps[@]}"; do
  while ((SECONDS <= start_seconds + index * step_seconds)); do
    sleep 0.1
  done
  offsets+=($((SECONDS - start_seconds - 1)))
  read -r command node <<<"${steps[index]}"
  "$tuvalu" "$command" --dir "$cluster_directory" "$node" >/dev/null
done
wait
offsets+=(null)
for index in "${!steps[@]}"; do
  jq --raw-output --arg step "${steps[index]}" --argjson from "${offsets[index]}" --argjson to "${offsets[index + 1]}" \
    'def get_max: [.per_second[$from:$to][].max | round] | max;
     "\($step) at \($from) s: freshness \(.freshness_ms | get_max) ms, ack \(.ack_ms | get_max) ms"' "$report_file"
done
