#!/usr/bin/env bash
# Measures Valkey as a replicated store of 34-byte rows with uniform keys: MGET of 401 keys, a replica's CPU per applied
# row, and a full resynchronization under writes. Then measures Tuvalu. Installs the peer from conda-forge, which
# requires micromamba.
#
#   scripts/benchmarks/peers/valkey.sh [ROW_COUNT]
set -euo pipefail

peers=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
row_count=${1:-20000000}
primary_port=${BASE_PORT:-7400}
replica_port=$((primary_port + 1))
request_count=20000
update_count=4000000

work_directory=$(mktemp -d)
peer=$work_directory/peer/bin
server_pids=()
trap 'kill "${server_pids[@]}" 2>/dev/null || true; rm -rf "$work_directory"' EXIT
micromamba create --yes --quiet --prefix "$work_directory/peer" --channel conda-forge valkey-server=9.1.0 >&2

start_server() {
  "$peer/valkey-server" --bind 127.0.0.1 --port "$1" --dir "$work_directory" --save '' --disable-thp no \
    --repl-diskless-sync-delay 0 --repl-diskless-load swapdb --client-output-buffer-limit replica 0 0 0 >/dev/null &
  server_pids+=($!)
  until "$peer/valkey-cli" -p "$1" ping &>/dev/null; do
    sleep 0.1
  done
}

get_info_field() {
  "$peer/valkey-cli" -p "$1" info | tr -d '\r' | awk -F : -v field="$2" '$1 == field { print $2 }'
}

get_cpu_millis() {
  awk "BEGIN { print int(1000 * ($(get_info_field "$1" used_cpu_user) + $(get_info_field "$1" used_cpu_sys))) }"
}

send_commands() {
  "$peer/valkey-benchmark" -p "$primary_port" -q -c 8 -r "$row_count" "$@" >/dev/null
}

start_server "$primary_port"
start_server "$replica_port"
send_commands -t set -d 34 -P 256 -n "$row_count" --sequential

mapfile -t keys < <(yes key:__rand_int__ | head -n 401)
cpu_millis=$(get_cpu_millis "$primary_port")
send_commands -n "$request_count" MGET "${keys[@]}"
echo "Valkey: $((request_count * 1000 / ($(get_cpu_millis "$primary_port") - cpu_millis))) requests per CPU second"

send_commands -t set -d 34 -P 64 -n "$update_count" &
writer_pid=$!
start_nanos=$(date +%s%N)
"$peer/valkey-cli" -p "$replica_port" replicaof 127.0.0.1 "$primary_port" >/dev/null
until [[ $(get_info_field "$replica_port" master_link_status) == up ]]; do
  sleep 0.1
done
echo "Valkey: $((row_count * 1000000000 / ($(date +%s%N) - start_nanos))) rows/s of full resynchronization"
wait "$writer_pid"

wait_for_replica() {
  printf 'set marker 1\nwait 1 0\n' | "$peer/valkey-cli" -p "$primary_port" >/dev/null
}
wait_for_replica
cpu_millis=$(get_cpu_millis "$replica_port")
send_commands -t set -d 34 -P 256 -n "$update_count"
wait_for_replica
echo "Valkey: $((($(get_cpu_millis "$replica_port") - cpu_millis) * 1000000 / update_count)) CPU ms per million applied rows"

kill "${server_pids[@]}"
wait
server_pids=()
"$peers/../replica-costs.sh" "$row_count"
