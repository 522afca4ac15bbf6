#!/usr/bin/env bash
# Measures libcuckoo's lookups and updates on one core, then Tuvalu's, on the same number of rows and uniform keys.
# Installs Debian's libcuckoo-dev and g++ if they are missing, which requires root.
#
#   scripts/benchmarks/peers/libcuckoo.sh [ROW_COUNT]
set -euo pipefail

peers=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
row_count=${1:-50000000}

if [[ ! -d /usr/include/libcuckoo ]] || ! command -v g++ >/dev/null; then
  apt-get update -qq >&2
  apt-get install -qq --yes libcuckoo-dev g++ >&2
fi
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
g++ -O3 -march=native -std=c++17 -pthread "$peers/libcuckoo.cc" -o "$build_directory/libcuckoo"

# The tunable gives the peer transparent huge pages too.
GLIBC_TUNABLES=glibc.malloc.hugetlb=1 "$build_directory/libcuckoo" "$row_count"
"$peers/../run.sh" TableBenchmark "$row_count" int4
