#!/usr/bin/env bash
# Floods a local cluster of one shard with the largest valid requests, abandoned waits, unfinished bodies and callers without
# a token. The nodes have the heaps of a 4 GiB machine. Prints the outcomes of each flood, and each node's peak memory.
# Usage: floods.sh FEATURE_COUNT DIMENSION [FLOOD_NAME_PATTERN] [UP_OPTION]...
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "${BASH_SOURCE[0]}")/local-cluster.sh"

features=$(seq --format 'f%g' --separator , "${1:?usage: floods.sh FEATURE_COUNT DIMENSION [FLOOD_NAME_PATTERN] [UP_OPTION]...}")
export TUVALU_TRAINER_JAVA_OPTS=${TUVALU_TRAINER_JAVA_OPTS:--Xmx1228m}
export TUVALU_REPLICA_JAVA_OPTS=${TUVALU_REPLICA_JAVA_OPTS:--Xmx818m}

build_load_generators
# The small backlog limits how long the trainers need after a flood of batches.
start_cluster --trainers 1 --replicas 1 --set cluster.shards=1 --set ingest.max_backlog=64MiB \
  --set "model.features=[$features]" --set "model.dimension=$2" "${@:4}"
run_load_generator FloodBenchmark "$(get_node_field ingest-0 url)" "$(get_node_field trainer-0 url)" \
  "$(get_node_field replica-0 url)" "${3:-.}"
for node in ingest-0 trainer-0 replica-0; do
  echo "$node: peak memory $(get_peak_megabytes "$node") MB"
done
