#!/usr/bin/env bash
# Measures one replica's scoring requests per CPU second, below and beyond the capacity of two I/O threads.
# Requires jq.
#
#   scripts/benchmarks/scoring-cost.sh [ROW_COUNT]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
options=(--rows "${1:-20000000}" --seconds 4)

start_cluster --replicas 1 --set frontend.io_threads=2
# The first load also compiles the request path.
measure_scoring "${options[@]}" --warmup-seconds 16 --score-rate 12000
measure_scoring "${options[@]}" --warmup-seconds 6 --score-rate 6000 --popularity uniform
measure_scoring "${options[@]}" --warmup-seconds 6 --score-rate 20000
