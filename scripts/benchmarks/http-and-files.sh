#!/usr/bin/env bash
# Times `tuvalu evaluate` and `tuvalu replay` on a CSV file of uniform IDs, then events and scoring over HTTP/JSON.
# Requires jq, curl and ApacheBench (Debian's apache2-utils), which repeats one scoring request.
#
#   scripts/benchmarks/http-and-files.sh [EVENT_COUNT]
set -euo pipefail

# shellcheck source=SCRIPTDIR/local-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/local-cluster.sh"
event_count=${1:-10000000}
batch_size=5000
batch_count=400
event_file=$work_directory/events.csv

# Usage: time_events NAME EVENT_COUNT COMMAND...
time_events() {
  local start_nanos
  start_nanos=$(date +%s%N)
  "${@:3}" >/dev/null
  echo "$1: $(($2 * 1000000000 / ($(date +%s%N) - start_nanos))) events/s"
}

list_json_events() {
  head -n $(($1 + 1)) "$event_file" | jq --null-input --raw-input --compact-output \
    '[inputs | split(",")][1:] | map({user: .[0], clip: .[1], author: .[2], category: .[3], action: .[4]})'
}

post_batches() {
  local batch url options=()
  url=$(get_node_field ingest-0 url)/v1/events
  for ((batch = 0; batch < batch_count; batch++)); do
    options+=(--next --fail --header "@$work_directory/headers" --data-binary "@$work_directory/batch-$batch.json" "$url")
  done
  curl --no-progress-meter --parallel --parallel-max 8 "${options[@]:1}"
}

awk -v count="$event_count" 'BEGIN {
  print "user,clip,author,category,action"
  for (event = 0; event < count; event++) {
    clip = int(rand() * 2000000)
    print int(rand() * 500000) "," clip "," clip % 200000 "," clip % 64 "," (rand() < 0.5 ? "skip" : "view")
  }
}' >"$event_file"
time_events evaluate "$event_count" "$tuvalu" evaluate "$event_file" --json --event-rate 1000000

start_cluster --replicas 1 --set frontend.io_threads=1
time_events replay "$event_count" "$tuvalu" replay "$event_file" --dir "$cluster_directory"

authorization="Authorization: Bearer $(<"$cluster_directory/api-token")"
printf '%s\n' "$authorization" 'Content-Type: application/json' >"$work_directory/headers"
events=$(list_json_events $batch_size)
for ((batch = 0; batch < batch_count; batch++)); do
  echo "{\"batch_id\": \"http-$batch\", \"events\": $events}" >"$work_directory/batch-$batch.json"
done
time_events 'HTTP events' $((batch_size * batch_count)) post_batches

list_json_events 200 | jq --compact-output '{user: .[0].user, candidates: map({clip, author, category})}' \
  >"$work_directory/score.json"
# The first round compiles the code.
for _ in 1 2; do
  ab -q -k -c 4 -n 40000 -H "$authorization" -T application/json -p "$work_directory/score.json" \
    "$(get_node_field replica-0 url)/v1/score" | grep -E 'Non-2xx|Requests per second|99%' | xargs
done
