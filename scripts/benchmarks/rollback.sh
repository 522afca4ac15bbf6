#!/usr/bin/env bash
# Times the rollback of a load on a local cluster, after that load has ended. Requires jq.
#
#   scripts/benchmarks/rollback.sh [ROW_COUNT [EVENT_RATE [SECONDS]]]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"

start_cluster --replicas 1
run_bench --rows "${1:-50000000}" --event-rate "${2:-500000}" --score-rate 500 --warmup-seconds 3 --seconds "${3:-300}" &
wait_for_bench_load
start_time=$(date --utc +%FT%T.%3NZ)
wait $!
time "$tuvalu" rollback --dir "$cluster_directory" --to "$start_time"
