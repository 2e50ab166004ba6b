# shellcheck shell=bash
# Sourced by the other scripts: finds the JDK and Maven, or says how to install them.

fail() {
  printf 'interisland: %s\n' "$*" >&2
  exit 1
}

# Whether a Java home is release 25 or later and has the program given.
is_usable_java() {
  local line
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  while IFS= read -r line; do
    [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)) && return 0
  done <"$1/release"
  return 1
}

# Sets JAVA_HOME to a Java that has the program given: java, or javac for a JDK.
find_java() {
  local candidate on_path
  on_path=$(command -v java) && on_path=$(readlink -f "$on_path")
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" \
    /usr/lib/jvm/*25* /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* /opt/*jdk*/lib/jvm \
    ~/.sdkman/candidates/java/* ~/.jdks/* ~/.jdks/*/lib/jvm "${CONDA_PREFIX:-}/lib/jvm"; do
    if is_usable_java "$candidate" "$1"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_java() {
  find_java "$1" || fail "JDK 25 was not found. Set JAVA_HOME to one, or install one:
  Debian 13, Ubuntu:  sudo apt-get install openjdk-25-jdk-headless
  Fedora, RHEL:       sudo dnf install java-25-openjdk-devel
  conda:              micromamba create -y -p ~/.jdks/25 -c conda-forge openjdk=25
  anywhere:           unpack it from https://adoptium.net into ~/.jdks/"
}

require_maven() {
  command -v mvn >/dev/null || fail "Maven was not found. Install it:
  Debian, Ubuntu:  sudo apt-get install maven
  Fedora, RHEL:    sudo dnf install maven
  anywhere:        unpack it from https://maven.apache.org and put its bin/ on the PATH"
}
