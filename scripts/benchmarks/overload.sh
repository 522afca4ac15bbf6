#!/usr/bin/env bash
# Offers five times its capacity to a local cluster, with each client in turn, and prints goodput and recovery times.
# Usage: overload.sh CASE [java|grpc|http]...
#
#   score    200 candidates, on one replica with one I/O thread
#   single   batches of one event, on two ingest nodes with one I/O thread each
#   backlog  batches of 500 events, which one trainer with one worker cannot keep up with
#   link     batches of 500 events, through a link of 20 MB/s; not for HTTP, where no node can hold back a body
#
# TUVALU selects another release's launcher, whose Java client is then used as well.
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "${BASH_SOURCE[0]}")/local-cluster.sh"

case_name=${1:?usage: overload.sh score|single|backlog|link [java|grpc|http]...}
clients=("${@:2}")
((${#clients[@]})) || clients=(java grpc http)
nodes=(ingest-0 ingest-1)
event_count=500
link_rate=0
settings=(--set frontend.io_threads=1)
case $case_name in
  score) nodes=(replica-0) event_count=0 ;;
  single) event_count=1 ;;
  backlog) settings=(--set cluster.partitions=1 --set ingest.max_backlog=64MiB) ;;
  link) settings=() link_rate=20e6 ;;
  *) echo "CASE is $case_name; expected score, single, backlog or link" >&2 && exit 2 ;;
esac

build_load_generators

join_fields() {
  local node
  for node in "${nodes[@]}"; do get_node_field "$node" "$1"; done | paste --serial --delimiters=,
}

# Prints the number of live nodes four times a second, as the trainer sees them.
count_members() {
  while sleep 0.25; do call_node trainer-0 /v1/topology | jq '.nodes | length' || true; done
}

for client in "${clients[@]}"; do
  start_cluster --trainers 1 --replicas 1 "${settings[@]}"
  max_pending=20000
  [[ $client != http ]] || max_pending=4000
  count_members >"$work_directory/members" &
  counter_pid=$!
  printf '%s, %s: ' "$case_name" "$client"
  run_load_generator OverloadBenchmark "$client" "$event_count" "$max_pending" "$link_rate" "$(join_fields url)" "$(join_fields pid)" \
    2>"$work_directory/errors" || tail --lines 3 "$work_directory/errors"
  kill "$counter_pid"
  printf ', peak memory %s MB, nodes lost %s\n' \
    "$(get_peak_megabytes "${nodes[0]}")" \
    "$(jq --slurp 'max - min' "$work_directory/members")"
  "$tuvalu" down --dir "$cluster_directory" >/dev/null
  rm -rf "$cluster_directory"
done
