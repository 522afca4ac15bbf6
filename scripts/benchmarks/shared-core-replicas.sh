#!/usr/bin/env bash
# Measures scoring while it competes with steps and snapshots: six replicas in a relay tree share the two cores from
# FIRST_CORE. The generator runs on the next four, and the other nodes on the last three. Each LOAD is EVENT_RATE:SCORE_RATE,
# and with :restart a replica is killed and reloads during it. Requires jq and curl.
#
#   scripts/benchmarks/shared-core-replicas.sh FIRST_CORE LOAD...
#   scripts/benchmarks/shared-core-replicas.sh 0 100000:3000 200000:3000 100000:3000:restart
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
first_core=${1?usage: scripts/benchmarks/shared-core-replicas.sh FIRST_CORE LOAD...}
replicas=(replica-{0..5})
replica_cores=$first_core-$((first_core + 1))
rows=${ROWS:-4000000}
export TUVALU_REPLICA_JAVA_OPTS="-Xms800m -Xmx800m -XX:ActiveProcessorCount=2"

pin_nodes() {
  local pid
  for pid in $(jq ".nodes[] | select($1).pid" "$cluster_directory/cluster.json"); do
    taskset --all-tasks --cpu-list --pid "$2" "$pid" >/dev/null 2>&1 || true
  done
}

restart_replica() {
  kill -KILL "$(get_node_field replica-5 pid)"
  sleep 1
  local start_seconds=$SECONDS
  taskset --cpu-list $((first_core + 3))-$((first_core + 5)) "$tuvalu" start --dir "$cluster_directory" replica-5 >/dev/null
  until call_node replica-5 /readyz >/dev/null; do sleep 0.2; done
  echo "  ready after $((SECONDS - start_seconds)) s"
}

taskset --cpu-list --pid "$first_core-$((first_core + 5))" $$ >/dev/null
start_cluster --replicas ${#replicas[@]} --set serving.relay_fanout=2 --set cluster.shards=8 --set cluster.partitions=2
run_bench --rows "$rows" --event-rate 50000 --score-rate 3000 --warmup-seconds 20 --seconds 5 >/dev/null
echo "Source changes in the preload: $(sum_metric tuvalu_follower_source_changes_total "${replicas[@]}")"
pin_nodes '.role != "replica"' "$((first_core + 3))-$((first_core + 5))"
taskset --cpu-list --pid "$((first_core + 2))-$((first_core + 5))" $$ >/dev/null
for load in "${@:2}"; do
  IFS=: read -r event_rate score_rate fault <<<"$load"
  pin_nodes '.role == "replica"' "$replica_cores"
  change_count=$(sum_metric tuvalu_follower_source_changes_total "${replicas[@]:0:5}")
  echo "$load"
  run_bench --rows "$rows" --skip-preload --event-rate "$event_rate" --score-rate "$score_rate" --freshness-rate 5 \
    --auc-rate 0 --warmup-seconds 15 --seconds 20 ${fault:+--faulted replica-5} &
  if [[ -n $fault ]]; then
    wait_for_bench_load
    sleep 15
    restart_replica
  fi
  wait
  echo "  source changes: $(($(sum_metric tuvalu_follower_source_changes_total "${replicas[@]:0:5}") - change_count))," \
    "yielded so far: $(sum_metric tuvalu_follower_yield_seconds_total "${replicas[@]}") s"
done
