#!/usr/bin/env bash
# Builds modules/microbenchmarks and runs one of its main classes, or JMH, with the collector of trainers and replicas.
#
#   scripts/benchmarks/run.sh TableBenchmark [ROW_COUNT [int4|int8|absolute]]
#   scripts/benchmarks/run.sh jmh [JMH_OPTION]... [PATTERN]
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../.."
name=${1:?usage: scripts/benchmarks/run.sh CLASS|jmh [ARGUMENT]...}
shift
main_class=dev.tuvalu.microbenchmarks.$name
if [[ $name == jmh ]]; then
  main_class=org.openjdk.jmh.Main
fi

# shellcheck source=SCRIPTDIR/../../modules/cli/src/main/distribution/libexec/find-jdk.sh
source modules/cli/src/main/distribution/libexec/find-jdk.sh
export_java_home javac
scripts/maven --quiet -Dquick -Dmaven.test.skip --projects modules/microbenchmarks --also-make package >&2
exec "$JAVA_HOME/bin/java" -XX:+UseZGC -Xmx2g --add-modules=jdk.incubator.vector --enable-native-access=ALL-UNNAMED \
  --sun-misc-unsafe-memory-access=allow \
  --class-path "modules/microbenchmarks/target/classes:$(<modules/microbenchmarks/target/classpath.txt)" "$main_class" "$@"
