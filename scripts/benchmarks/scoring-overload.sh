#!/usr/bin/env bash
# Overloads one replica on FIRST_CORE, and prints the goodput and the p50/p99 of its admitted requests. The generator takes the next
# four cores, and the other nodes the sixth. Requires jq and curl.
#
#   scripts/benchmarks/scoring-overload.sh FIRST_CORE CASE...
#
#   single:RATE, batched:RATE   `tuvalu bench` with and without --no-failover
#   java:RATE, grpc:RATE, http:RATE   a step to RATE from 1,500 requests/s, after a warm-up with the same step
#
# TUVALU selects another release's launcher, and BENCH_TUVALU another one for `tuvalu bench` alone.
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
first_core=${1?usage: scripts/benchmarks/scoring-overload.sh FIRST_CORE CASE...}
export TUVALU_REPLICA_JAVA_OPTS="-Xms800m -Xmx800m -XX:+AlwaysPreTouch"

build_load_generators
taskset --cpu-list --pid "$first_core-$((first_core + 5))" $$ >/dev/null
start_cluster --trainers 1 --replicas 1
for pid in $(jq '.nodes[].pid' "$cluster_directory/cluster.json"); do
  taskset --all-tasks --cpu-list --pid $((first_core + 5)) "$pid" >/dev/null || true
done

# The JVM and the node size themselves by the cores that they see at the start.
kill -KILL "$(get_node_field replica-0 pid)"
sleep 1
taskset --cpu-list "$first_core" "$tuvalu" start --dir "$cluster_directory" replica-0 >/dev/null
until call_node replica-0 /readyz >/dev/null; do sleep 0.2; done
taskset --cpu-list --pid "$((first_core + 1))-$((first_core + 4))" $$ >/dev/null

for case_name in "${@:2}"; do
  client=${case_name%:*} rate=${case_name#*:}
  printf '%s: ' "$case_name"
  if [[ $client == single || $client == batched ]]; then
    options=(--rows 300000 --event-rate 0 --score-rate "$rate" --warmup-seconds 15 --seconds 15)
    [[ $client == batched ]] || options+=(--no-failover)
    tuvalu=${BENCH_TUVALU:-$tuvalu} run_bench "${options[@]}" >/dev/null
    jq --raw-output '"\(.scores_per_second | round)/s, p99 \(.score_ms.success_p99) ms, by second \([.score_ms.per_second[].success_p99 // 0 | round])"
      + ", generator lateness p99 \(.generator_lateness_ms.p99) ms"' "$report_file"
  else
    max_pending=20000
    [[ $client != http ]] || max_pending=4000
    run_load_generator ScoringStepBenchmark "$client" "$max_pending" "$(get_node_field replica-0 url)" \
      500:3 1500:4 "$rate:8" 1500:5 "$rate:10" "$rate:5" 1500:3
  fi
done
