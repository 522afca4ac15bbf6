#!/usr/bin/env bash
# Measures appends, takeovers and reads while one storage node is slow. Needs root and strace.
# Usage: slow-storage.sh [FAULT]...   Faults: cpu, delay, loss, disk.
set -euo pipefail

script=$(readlink -f "${BASH_SOURCE[0]}")
cd "${script%/scripts/*}"
maven=(scripts/maven verify -DprocessTests -pl modules/storage -am -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false
  -Dfailsafe.failIfNoSpecifiedTests=false)
if [[ -z ${IN_NETWORK_NAMESPACE:-} ]]; then
  "${maven[@]}" -q -Dit.test=None
  IN_NETWORK_NAMESPACE=1 exec unshare --net "$script" "$@"
fi

# slow_node.py adds rules that precede the local table, and writes loopback packets to another device.
ip link set lo up
ip rule add priority 2 table local
ip rule delete priority 0
sysctl -qw net.ipv4.conf.{all,default}.{accept_local=1,route_localnet=1,rp_filter=0}

(($#)) || set -- cpu delay loss disk
for fault in "$@"; do
  "${maven[@]}" -q --offline -Dit.test=SlowNodeBenchmark -Dfault="$fault" \
    -DslowNodeScript="${script%/*}/slow_node.py"
  sed -n 's/^RESULT //p' modules/storage/target/failsafe-reports/*SlowNodeBenchmark-output.txt
done
