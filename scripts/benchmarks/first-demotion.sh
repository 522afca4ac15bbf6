#!/usr/bin/env bash
# Grows a model of ROW_COUNT rows by 25,000 per second, and prints the seconds around its first demotion. The memory holds
# about 50M rows, in segments of the full-size cluster's size. The replica runs on the first CORE_COUNT cores that this script
# may use, and everything else on the others. With TMPDIR=/dev/shm, the logs take 50 GB of memory, and do not share the disk of
# the dormant rows, which are in ROW_DIRECTORY or /var/tmp. Requires jq.
#
#   scripts/benchmarks/first-demotion.sh CORE_COUNT ROW_COUNT [BENCH_OPTION]...
#   TMPDIR=/dev/shm scripts/benchmarks/first-demotion.sh 2 51250000 --event-rate 1000000 --score-rate 4000 --seconds 40
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
core_count=${1?usage: scripts/benchmarks/first-demotion.sh CORE_COUNT ROW_COUNT [BENCH_OPTION]...}
row_count=${2?missing ROW_COUNT}
row_directory=$(mktemp -d -p "${ROW_DIRECTORY:-/var/tmp}")
trap 'delete_cluster; rm -rf "$row_directory"' EXIT
IFS=- read -r first_core last_core < <(awk '/Cpus_allowed_list/ { print $2 }' /proc/self/status)
export TUVALU_REPLICA_JAVA_OPTS="-XX:ActiveProcessorCount=4 ${TUVALU_REPLICA_JAVA_OPTS:-}"

taskset --cpu-list --pid "$((first_core + core_count))-$last_core" $$ >/dev/null
start_cluster --replicas 1 --set table.segments=256 --set table.max_memory=4GiB --set table.max_disk=0
"$tuvalu" down --dir "$cluster_directory" >/dev/null
printf 'table.max_disk = 2GiB\nnode.warm_up_requests = true\n' >>"$cluster_directory/tuvalu.conf"
for node in trainer-{0,1} replica-0; do
  mv "$cluster_directory/data/$node" "$row_directory"
  ln -s "$row_directory/$node" "$cluster_directory/data/$node"
done
"$tuvalu" up --dir "$cluster_directory" >/dev/null
run_bench --rows "$row_count" --new-id-rate 25000 --warmup-seconds 10 "${@:3}" &
wait_for_bench_load
taskset --all-tasks --cpu-list --pid "$first_core-$((first_core + core_count - 1))" "$(get_node_field replica-0 pid)" >/dev/null
load_seconds=$SECONDS
until (($(sum_metric tuvalu_table_dormant_rows replica-0) > 0)); do
  kill -0 $!
  sleep 0.5
done
demotion_second=$((SECONDS - load_seconds - 10))
sleep 10
dormant_count=$(sum_metric tuvalu_table_dormant_rows replica-0)
wait
echo "First demotion in second $demotion_second; $dormant_count dormant rows 10 s later"
jq --raw-output --argjson first "$((demotion_second - 4))" '
  ("score_ms", "freshness_ms", "ack_ms") as $name
  | "\($name) p99 from second \($first): \([.[$name].per_second[$first:$first + 24][].p99 | [., 99999] | min | round] | join(" "))"' \
  "$report_file"
