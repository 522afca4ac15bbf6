#!/usr/bin/env bash
# Measures one serving group of eight replicas that have one core and an 800 MB heap each, from their first requests on.
# They take the eight cores from FIRST_CORE, the generator the next three, and the other nodes the next five. Requires jq
# and curl.
#
#   scripts/benchmarks/one-core-replicas.sh FIRST_CORE REPLICA_SETTING [BENCH_OPTION]...
#   scripts/benchmarks/one-core-replicas.sh 0 node.warm_up_requests=true --event-rate 100000 --score-rate 800
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
first_core=${1?usage: scripts/benchmarks/one-core-replicas.sh FIRST_CORE REPLICA_SETTING [BENCH_OPTION]...}
replica_setting=${2?missing REPLICA_SETTING}
replicas=(replica-{0..7})
export TUVALU_REPLICA_JAVA_OPTS="-Xms800m -Xmx800m -XX:+AlwaysPreTouch ${TUVALU_REPLICA_JAVA_OPTS:-}"

taskset --cpu-list --pid "$first_core-$((first_core + 15))" $$ >/dev/null
start_cluster --replicas ${#replicas[@]} --set serving.copies=1 --set cluster.shards=16 --set cluster.partitions=2 \
  --set trainer.step_interval=50ms --set trainer.batch_interval=20ms
taskset --cpu-list --pid "$((first_core + 8))-$((first_core + 10))" $$ >/dev/null
for pid in $(jq '.nodes[] | select(.role != "replica").pid' "$cluster_directory/cluster.json"); do
  taskset --all-tasks --cpu-list --pid "$((first_core + 11))-$((first_core + 15))" "$pid" >/dev/null || true
done

# The JVM and the node size themselves by the cores that they see at the start.
echo "$replica_setting" >>"$cluster_directory/tuvalu.conf"
for replica in "${replicas[@]}"; do
  kill -KILL "$(get_node_field "$replica" pid)"
done
sleep 1
for index in "${!replicas[@]}"; do
  taskset --cpu-list $((first_core + index)) "$tuvalu" start --dir "$cluster_directory" "${replicas[index]}" >/dev/null &
done
wait
start_seconds=$SECONDS
for replica in "${replicas[@]}"; do
  until call_node "$replica" /readyz >/dev/null; do sleep 0.2; done
done
echo "ready after $((SECONDS - start_seconds)) s"
run_bench --freshness-rate 10 "${@:3}"
