#!/usr/bin/env bash
# Measures freshness on a local cluster while one trainer is repeatedly paused, and prints the controller's decisions.
# Usage: slow-trainer.sh TRAINERS PAUSE_SECONDS RUN_SECONDS [BENCH_OPTION]...
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "${BASH_SOURCE[0]}")/local-cluster.sh"

start_cluster --trainers "$1" --set "cluster.shards=$1" --set "cluster.partitions=$1"
run_bench "${@:4}" &
bench_pid=$!
wait_for_bench_load
date --utc '+  pauses begin at %T'
pause_repeatedly "$(get_node_field trainer-0 pid)" "$bench_pid" "$2" "$3"
wait
grep --recursive --no-filename --include='*.log' --only-matching --perl-regexp \
  '^.*(is slow, and loses its work: \S+ \S+ \S+|no longer counts as slow)' "$cluster_directory" | sort || true
