#!/usr/bin/env bash
# Pauses, kills, drains and adds nodes of a partitioned local cluster under load, and prints the worst second of each
# phase. Requires jq and curl.
#
#   scripts/benchmarks/membership.sh [BENCH_OPTION]...
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
warmup_seconds=30
measured_seconds=${MEASURED_SECONDS:-240}
phases_file=$work_directory/phases.json

pause_node() {
  kill -STOP "$(get_node_field "$1" pid)"
  sleep 6
  kill -CONT "$(get_node_field "$1" pid)"
}

kill_node() {
  kill -KILL "$(get_node_field "$1" pid)"
  sleep 4
}

drain_node() {
  "$tuvalu" drain --dir "$cluster_directory" "$1" >/dev/null
}

# A node receives work after controller.stable_delay, so the phase lasts beyond its readiness.
start_node() {
  "$tuvalu" start --dir "$cluster_directory" "$1" >/dev/null
  until call_node "$1" /readyz >/dev/null; do sleep 0.2; done
  sleep 4
}

# Usage: run_phase COMMAND [ARGUMENT]...
run_phase() {
  local first_second=$((SECONDS - start_second))
  "$@"
  sleep 3
  echo "{\"name\": \"$*\", \"first\": $first_second, \"end\": $((SECONDS - start_second))}" >>"$phases_file"
}

start_cluster --replicas 4 --set serving.copies=2 --set cluster.shards=4 --set cluster.partitions=2 \
  --set trainer.step_interval=50ms --set trainer.batch_interval=20ms
run_bench --warmup-seconds "$warmup_seconds" --seconds "$measured_seconds" --faulted replica-0 "$@" &
wait_for_bench_load
sleep "$warmup_seconds"
start_second=$SECONDS
run_phase sleep 10
run_phase pause_node replica-0
run_phase kill_node replica-0
run_phase start_node replica-0
for node in replica-0 trainer-0 ingest-0; do
  run_phase drain_node "$node"
  run_phase start_node "$node"
done
run_phase drain_node storage-0
wait
jq --raw-output --slurpfile phases "$phases_file" '. as $report | $phases[] | . as $phase
  | def find_worst($name; $field): [$report[$name].per_second[$phase.first:$phase.end][][$field]] | max;
  "\(.name), \(.first) to \(.end) s: scoring p99 \(find_worst("score_ms"; "p99")) ms, \(find_worst("score_ms"; "errors")) errors;"
  + " freshness \(find_worst("freshness_ms"; "max")) ms; acknowledgement \(find_worst("ack_ms"; "max")) ms"' "$report_file"
