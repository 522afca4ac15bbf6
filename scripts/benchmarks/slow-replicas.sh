#!/usr/bin/env bash
# Measures scoring on a local cluster while some replicas are repeatedly paused.
# Usage: slow-replicas.sh REPLICAS SLOW_REPLICAS PAUSE_SECONDS RUN_SECONDS [BENCH_OPTION]...
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "${BASH_SOURCE[0]}")/local-cluster.sh"

replica_count=$1
slow_count=$2
pause_seconds=$3
run_seconds=$4

start_cluster --replicas "$replica_count"
run_bench "${@:5}" &
bench_pid=$!
wait_for_bench_load
for ((index = 0; index < slow_count; index++)); do
  pause_repeatedly "$(get_node_field "replica-$index" pid)" "$bench_pid" "$pause_seconds" "$run_seconds" &
done
wait
jq --raw-output 'select(.replicas) | [.replicas.nodes[].score_share * 100] as $shares
  | "  hedges \(.score_ms.hedges), percent per replica \($shares | min * 10 | round / 10) to \($shares | max * 10 | round / 10)"' \
  "$report_file"
