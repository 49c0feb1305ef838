# shellcheck shell=bash
# What each installation must be able to do. Source this, and call the functions with a cluster in TIDELOCK_CLUSTER.

shop=$(readlink -f "$(dirname "${BASH_SOURCE[0]}")")

# Takes the launcher.
deploy_shop() {
  "$1" deploy "$shop/shop.treo" --partitions 3 --key id
}

# Runs one of the programs beside this file.
uses_shop() {
  timeout 120 "$@" | sed -E 's/"offset":[0-9]+,"at":"[^"]+",//' | diff - <(
    printf '%s {"value":{"job":{"id":"%s"},"value":{"id":"%s"}}}\n' 2 a a 0 b b 1 f f
  )
}

# Takes a folder, and makes a git repository of it.
commit_all() {
  git -C "$1" init --quiet
  git -C "$1" add .
  git -C "$1" -c user.name=check -c user.email=check@localhost commit --quiet --message sources
}
