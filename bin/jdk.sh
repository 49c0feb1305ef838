# shellcheck shell=bash
# Sourced by the scripts beside it.

# Sets JAVA_HOME to a JDK of version 25 or later; fails if there is none.
find_jdk() {
  local on_path home version
  on_path=$(command -v java) && on_path=$(readlink -f "$on_path")
  for home in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/* ~/.asdf/installs/java/* ~/.local/share/mise/installs/java/* \
    {~,}/Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    # The release file gives the version without the cost of starting a JVM.
    [[ -x $home/bin/java && -f $home/release ]] || continue
    [[ $(<"$home/release") =~ JAVA_VERSION=\"([0-9]+) ]] && version=${BASH_REMATCH[1]} || version=0
    if ((version >= 25)); then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk && return
  cat >&2 <<'MESSAGE'
error: Tidelock needs a JDK of version 25 or later, and none is in JAVA_HOME, on PATH or in the usual folders.
  Debian 13, Ubuntu:  sudo apt-get install openjdk-25-jdk-headless
  Fedora:             sudo dnf install java-25-openjdk-devel
  macOS:              brew install openjdk
  Anywhere:           unpack one from https://adoptium.net and set JAVA_HOME to its folder
MESSAGE
  exit 2
}

require_maven() {
  command -v mvn >/dev/null && return
  echo "error: building Tidelock needs Maven (mvn). Install the package 'maven', or see https://maven.apache.org/install.html" >&2
  exit 2
}
