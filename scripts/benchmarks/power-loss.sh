#!/usr/bin/env bash
# Kills every node of a cluster whose two replicas share one copy of the model, starts all again, and prints when the
# replicas have loaded their shards and when scoring resumes. Then it prints the latency of the first HTTP requests.
# Requires jq and curl.
#
#   scripts/benchmarks/power-loss.sh [IDLE_SECONDS_BEFORE_THE_HTTP_REQUESTS]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
export TUVALU_REPLICA_JAVA_OPTS="-XX:ActiveProcessorCount=2 ${TUVALU_REPLICA_JAVA_OPTS:-}"
request=$(jq --null-input --compact-output '{user: 1, candidates: [range(200) | {clip: ., author: ., category: 1}]}')

has_loaded() {
  call_node "$1" /v1/status | jq --slurp --exit-status 'any(.shards != [] and all(.shards[]; .state == "serving"))' >/dev/null
}

start_cluster --set serving.copies=1 --set node.warm_up_requests=true
run_bench --rows 1000000 --event-rate 20000 --score-rate 0 --warmup-seconds 1 --seconds 2 >/dev/null
jq '.nodes[].pid' "$cluster_directory/cluster.json" | xargs kill -KILL
sleep 3
start_seconds=$SECONDS
start_cluster &
until has_loaded replica-0 && has_loaded replica-1; do sleep 0.2; done
echo "shards loaded after $((SECONDS - start_seconds)) s"
until call_node replica-0 /v1/score --json "$request" >/dev/null; do sleep 0.2; done
echo "scoring resumed after $((SECONDS - start_seconds)) s"
wait

sleep "${1:-0}"
call_node replica-0 '/v1/score?[1-200]' --json "$request" --output /dev/null --write-out '%{time_total}\n' |
  jq --slurp --raw-output 'sort | map(. * 1e4 | round / 10) | "first 200 HTTP requests: p50 \(.[100]) ms, p99 \(.[198]) ms"'
