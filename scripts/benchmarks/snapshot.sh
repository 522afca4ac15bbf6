#!/usr/bin/env bash
# Times a snapshot and a restore of a local cluster, and the scoring requests during each.
# Requires jq.
#
#   scripts/benchmarks/snapshot.sh [ROW_COUNT]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
snapshot_directory=$work_directory/snapshot

# Prints the CPU seconds that all nodes have used.
read_cluster_cpu_seconds() {
  jq --raw-output '.nodes[] | "/proc/\(.pid)/stat"' "$cluster_directory/cluster.json" | xargs cat |
    awk -v ticks="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%.0f\n", sum / ticks }'
}

# Sends 50 requests per second, with 200 candidates each, to one replica until the latest background job ends.
probe_scoring() {
  local job=$! request
  request=$(jq --null-input '{user: 1, candidates: [range(200) | {clip: ., author: ., category: .}]}')
  while kill -0 "$job" 2>/dev/null; do
    call_node replica-0 '/v1/score#[1-50]' --json "$request" --rate 50/s --output /dev/null \
      --write-out '%{time_total}\n'
  done | jq --slurp --raw-output 'map(. * 10000 | round / 10) | sort |
    "  scoring ms: p50 \(.[length / 2 | floor]), p99 \(.[length * 0.99 | floor]), max \(last), of \(length)"'
  wait "$job"
}

time_command() {
  local start_seconds TIMEFORMAT="  %1R s, with %1U + %1S CPU s in the command"
  start_seconds=$(read_cluster_cpu_seconds)
  (time "$@") &
  probe_scoring
  echo "  $(($(read_cluster_cpu_seconds) - start_seconds)) CPU s in the nodes"
}

start_cluster --replicas 2
run_bench --rows "${1:-20000000}" --event-rate 10000 --score-rate 1000 --seconds 10
# The first probe compiles the HTTP path, and the second is the baseline.
time_command sleep 20
time_command sleep 20
for _ in 1 2 3; do
  rm -rf "$snapshot_directory"
  time_command "$tuvalu" snapshot "$snapshot_directory" --dir "$cluster_directory"
  time_command "$tuvalu" restore "$snapshot_directory" --dir "$cluster_directory"
done
du --bytes "$snapshot_directory"
