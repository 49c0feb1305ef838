# shellcheck shell=bash
# What the benchmarks share: a throwaway local cluster from port $TIDELOCK_PORT on, and a load generator beside it.
# It needs jq.

tidelock=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/tidelock
port=${TIDELOCK_PORT:-7400}
dir=$(mktemp -d)
bench_pid=
fault_seconds=12
trap '[[ -z $bench_pid ]] || kill "$bench_pid" || true; "$tidelock" down --dir "$dir" >/dev/null 2>&1; rm -rf "$dir"' EXIT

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

# Runs a command, and prints the longest wait among the puts that were answered in the next $fault_seconds.
measure() {
  local name=$1 first
  first=$(($(wc -l <"$dir/progress") + 1))
  SECONDS=0
  "${@:2}" >&2
  sleep $((SECONDS < fault_seconds - 4 ? fault_seconds - SECONDS : 4))
  tail -n "+$first" "$dir/progress" |
    awk -v name="$name" '/ max / && $(NF - 1) > most { most = $(NF - 1) } END { print name ": longest wait " most " ms" }'
}

await_measuring() {
  until grep -qs measure "$dir/progress"; do
    kill -0 "$bench_pid"
    sleep 0.2
  done
}

# Takes a process id.
pause() {
  kill -STOP "$1"
  sleep 4
  kill -CONT "$1"
}
