#!/usr/bin/env bash
# Compares three scorers in front of ten holders with two copies: one with an active set, one without, and one with every row.
# The load goes to each in turn, under three degrees of locality. A load without requests separates the cost of steps from
# that of requests. Requires jq.
#
#   scripts/benchmarks/active-set.sh [ROUND_COUNT]
set -euo pipefail
# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"

seconds=10
options=(--rows 20000000 --event-rate 20000 --popularity active-set --auc-rate 0 --freshness-rate 2 --no-failover
  --seconds "$seconds")
idle_report_file=$work_directory/idle.json
declare -A scorer_indexes=([3000000]=10 [0]=11 [auto]=12)

# Usage: measure_scorer ACTIVE_ROWS UNIFORM_SHARE WARMUP_SECONDS
measure_scorer() {
  local scorer=replica-${scorer_indexes[$1]} other_scorers
  other_scorers=$(printf 'replica-%s\n' "${scorer_indexes[@]}" | grep --invert-match "$scorer" | paste --serial --delimiters ,)
  echo "serving.active_rows=$1 --uniform-share $2"
  run_bench "${options[@]}" --skip-preload --score-rate 5000 --faulted "$other_scorers" --uniform-share "$2" --warmup-seconds "$3"
  jq --raw-output --slurpfile idle "$idle_report_file" --arg scorer "$scorer" --argjson seconds "$seconds" '
    def sum_cpu($pattern): [.servers.nodes[] | select(.name | test($pattern)).cpu_seconds] | add;
    def get_micros($pattern): (sum_cpu($pattern) - ($idle[0] | sum_cpu($pattern))) * 1e6 / $seconds / .scores_per_second | round;
    "  CPU per request, us: scorer \(get_micros($scorer)), holders \(get_micros("replica-.$"))"' "$report_file"
}

start_cluster --replicas 10 --set serving.copies=2 --set 'serving.scorers="replica-1."'
for active_rows in 3000000 0 auto; do
  echo "serving.active_rows = $active_rows" >>"$cluster_directory/tuvalu.conf"
  start_cluster --replicas $((scorer_indexes[$active_rows] + 1))
done

for round in $(seq "${1:-3}"); do
  echo "Round $round"
  run_bench "${options[@]}" --score-rate 0 --warmup-seconds $((round == 1 ? 60 : 5))
  cp "$report_file" "$idle_report_file"
  for active_rows in auto 0 3000000; do
    # The first load of a scorer also compiles its request path.
    measure_scorer "$active_rows" 0.005 $((round == 1 ? 45 : 8))
  done
  for uniform_share in 0.05 1; do
    measure_scorer 0 "$uniform_share" 8
    measure_scorer 3000000 "$uniform_share" 8
  done
done
