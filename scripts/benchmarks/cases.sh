#!/usr/bin/env bash
# Starts one local cluster, runs `tuvalu bench` on it once per case, and prints a short summary of each. Requires jq.
# TUVALU selects the command, for example that of another checkout.
#
#   scripts/benchmarks/cases.sh 'UP_OPTIONS' 'COMMON_BENCH_OPTIONS' 'CASE_OPTIONS'...
#   scripts/benchmarks/cases.sh '--replicas 3' '--rows 20000000' '--event-rate 500000' '--event-rate 1000000'
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
read -ra up_options <<<"${1?usage: scripts/benchmarks/cases.sh UP_OPTIONS COMMON_BENCH_OPTIONS CASE_OPTIONS...}"
common_options=${2?missing COMMON_BENCH_OPTIONS}
shift 2

start_cluster "${up_options[@]}"
for case_options in "$@"; do
  read -ra bench_options <<<"$common_options $case_options"
  echo "# $case_options"
  run_bench "${bench_options[@]}"
done
