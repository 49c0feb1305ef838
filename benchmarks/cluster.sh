# shellcheck shell=bash
# What the benchmarks share: a throwaway local cluster from port $TIDELOCK_PORT on, and a load generator beside it.
# It needs jq.

tidelock=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/tidelock
port=${TIDELOCK_PORT:-7400}
dir=$(mktemp -d)
bench_pid=
trap '[[ -z $bench_pid ]] || kill "$bench_pid"; "$tidelock" down --dir "$dir" >/dev/null 2>&1; rm -rf "$dir"' EXIT

# Takes the options of `up`. Called again, it restarts the servers that are not running.
start_cluster() {
  "$tidelock" up --dir "$dir" --port "$port" "$@" >&2
  TIDELOCK_CLUSTER=$(jq -r '[.servers[].address] | join(",")' "$dir/cluster.json")
  export TIDELOCK_CLUSTER
}

pid_of() {
  jq --arg id "$1" '.servers[] | select(.id == $id) | .pid' "$dir/cluster.json"
}

# Takes the arguments of `bench`, and leaves it running.
start_bench() {
  "$tidelock" bench "$@" >"$dir/report" 2>"$dir/progress" &
  bench_pid=$!
}

# Waits for the load generator, and prints the whole run's part of its report.
finish_bench() {
  local code=0 report
  wait "$bench_pid" || code=$?
  bench_pid=
  ((code == 0)) || tail -n 5 "$dir/progress" >&2
  report=$(<"$dir/report")
  echo "${report%%,\"entries\"*}}"
  return $code
}
