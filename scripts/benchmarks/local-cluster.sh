# shellcheck shell=bash
# Functions for the scripts that measure a temporary local cluster. The cluster is deleted when the script exits.

benchmarks_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
tuvalu=${TUVALU:-$benchmarks_directory/../../tuvalu}
work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
report_file=$work_directory/report.json

delete_cluster() {
  if [[ -f $cluster_directory/cluster.json ]]; then
    "$tuvalu" down --dir "$cluster_directory" >/dev/null
  fi
  rm -rf "$work_directory"
}
trap delete_cluster EXIT

start_cluster() {
  "$tuvalu" up --dir "$cluster_directory" --base-port "${BASE_PORT:-7400}" "$@" >/dev/null
}

# A failed audit is printed like any other result, so that the remaining cases still run.
run_bench() {
  rm -f "$report_file"
  "$tuvalu" bench --dir "$cluster_directory" --report "$report_file" "$@" >"$work_directory/bench.log" 2>&1 || true
  if [[ -f $report_file ]]; then
    jq --raw-output --from-file "$benchmarks_directory/summary.jq" "$report_file"
  else
    tail -n 2 "$work_directory/bench.log"
  fi
  rm "$work_directory/bench.log"
}

# Runs a load without events, and prints its scoring requests per CPU second of the whole replica processes.
measure_scoring() {
  run_bench --event-rate 0 "$@"
  jq --raw-output --arg options "$*" \
    '"Tuvalu (\($options)): \(.scores_per_second / .servers.roles.replica.busy_cores | round) requests per CPU second"' \
    "$report_file"
}

# Usage: get_node_field NODE FIELD, where the fields are those of cluster.json.
get_node_field() {
  jq --raw-output --arg name "$1" ".nodes[] | select(.name == \$name).$2" "$cluster_directory/cluster.json"
}

# Usage: call_node NODE PATH [CURL_OPTION]...
call_node() {
  curl --silent --fail --header @<(echo "Authorization: Bearer $(<"$cluster_directory/api-token")") \
    "${@:3}" "$(get_node_field "$1" url)$2"
}

# Usage: sum_metric NAME NODE...
sum_metric() {
  local node
  for node in "${@:2}"; do
    call_node "$node" /metrics
  done | awk -v pattern="^$1[{ ]" '$0 ~ pattern { sum += $NF } END { printf "%.0f\n", sum }'
}

# Waits for the load of the latest background job, and fails if that job ends first.
wait_for_bench_load() {
  until grep --quiet --no-messages 'Warming up' "$work_directory/bench.log"; do
    kill -0 $!
    sleep 0.2
  done
}

# Usage: pause_repeatedly NODE_PID BENCH_PID PAUSE_SECONDS RUN_SECONDS
pause_repeatedly() {
  while kill -0 "$2" 2>/dev/null; do
    kill -STOP "$1"
    sleep "$3"
    kill -CONT "$1"
    sleep "$4"
  done
}

get_peak_megabytes() {
  awk '/VmHWM/ { print int($2 / 1000) }' "/proc/$(get_node_field "$1" pid)/status" || echo unknown
}

# OVERLOAD_CLASSES names the compiled classes of modules/microbenchmarks, and skips their build.
build_load_generators() {
  if [[ -z ${OVERLOAD_CLASSES:-} ]]; then
    (cd "$benchmarks_directory/../.." && scripts/maven --quiet -Dquick --projects modules/microbenchmarks --also-make compile >&2)
    OVERLOAD_CLASSES=$benchmarks_directory/../../modules/microbenchmarks/target/classes
  fi
}

# Usage: run_load_generator CLASS [ARGUMENT]... It runs on the cluster's JVM and libraries, and so on its release's client.
run_load_generator() {
  local pid libraries
  pid=$(get_node_field ingest-0 pid)
  libraries=$(tr '\0' '\n' <"/proc/$pid/cmdline" | grep '/lib/\*$')
  "$(readlink "/proc/$pid/exe")" -Xmx4g -XX:+UseParallelGC -XX:ActiveProcessorCount=8 --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow --class-path "$OVERLOAD_CLASSES:$libraries" "dev.tuvalu.microbenchmarks.overload.$1" \
    "$cluster_directory/api-token" "${@:2}"
}
