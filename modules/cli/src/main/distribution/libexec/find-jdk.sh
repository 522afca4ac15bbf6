# shellcheck shell=bash
# Sourced by every script that runs Java.

REQUIRED_JAVA_VERSION=25

# Succeeds when directory $1 is a recent enough Java installation that contains the program $2.
is_suitable_jdk() {
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= REQUIRED_JAVA_VERSION))
}

# Exports JAVA_HOME, or exits. $1 is the program that the installation must contain: java or javac.
export_java_home() {
  local program=$1 candidate candidates=("${JAVA_HOME:-}")
  if ! is_suitable_jdk "${JAVA_HOME:-}" "$program"; then
    while IFS= read -r candidate; do
      candidate=$(readlink -f "$candidate")
      candidates+=("${candidate%/bin/*}")
    done < <(type -aP "$program")
    candidates+=(/usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk*
      "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*)
  fi
  for candidate in "${candidates[@]}"; do
    if is_suitable_jdk "$candidate" "$program"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<MESSAGE
tuvalu: JDK $REQUIRED_JAVA_VERSION or newer is required, but JAVA_HOME, PATH and /usr/lib/jvm have none.
Install openjdk-$REQUIRED_JAVA_VERSION-jdk-headless (Debian, Ubuntu), java-$REQUIRED_JAVA_VERSION-openjdk-devel (Fedora, RHEL) or Temurin from
https://adoptium.net, and set JAVA_HOME if it is installed outside /usr/lib/jvm.
MESSAGE
  exit 1
}
