#!/usr/bin/env bash
# Measures 12 replicas with two copies, of which SCORER_COUNT (0 to 9) are scorers, under three degrees of locality. A load
# without requests separates the cost of steps from that of requests. Requires jq.
#
#   scripts/benchmarks/active-set.sh SCORER_COUNT ACTIVE_ROWS [BENCH_OPTION]...
set -euo pipefail
# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"

options=(--rows 20000000 --event-rate 20000 --popularity active-set --auc-rate 0 --freshness-rate 2 --seconds 10 "${@:3}")

# Usage: measure_load UNIFORM_SHARE SCORE_RATE [BENCH_OPTION]...
measure_load() {
  local initial_key_count
  initial_key_count=$(sum_metric tuvalu_serving_dormant_keys_total replica-1)
  echo "--uniform-share $1 --score-rate $2"
  run_bench "${options[@]}" --uniform-share "$1" --score-rate "$2" "${@:3}"
  jq --raw-output '"  replicas: \(.servers.roles.replica.busy_cores * 100 | round / 100) cores"' "$report_file"
  echo "  dormant keys of replica-1: $(($(sum_metric tuvalu_serving_dormant_keys_total replica-1) - initial_key_count))"
}

start_cluster --replicas 12 --set serving.copies=2 --set "serving.active_rows=$2" \
  --set "serving.scorers=\"replica-($(seq --separator '|' "$1"))\""
# The first load also compiles the request path.
measure_load 0.005 6000 --warmup-seconds 50
measure_load 0.005 0 --warmup-seconds 2 --skip-preload
measure_load 0.05 6000 --warmup-seconds 5 --skip-preload
measure_load 1 6000 --warmup-seconds 12 --skip-preload
