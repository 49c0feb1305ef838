#!/usr/bin/env python3
"""However short its timeout, a take at `work` is not refused while acknowledged jobs wait for a worker.

A `jobs` lies whole on one shard, and no server fails. Thousands of jobs without keys are acknowledged. One worker then
takes them in batches with a short timeout, and reports each. No take may be refused while jobs are left that it has
never been given. With --control the takes have 20 s.
"""

from harness.cluster import Cluster, Verdict, background, now, options, require, run

ARGS = options(control=False, bytes=100, batch=200, jobs=20_000, timeout_ms=0, queues=1)


def work(cluster: Cluster, name: str) -> tuple[int, int, str]:
    at_once = max(1, min(1000, 1_000_000 // ARGS.bytes))
    for first in range(0, ARGS.jobs, at_once):
        values = [{"n": n, "pad": "x" * ARGS.bytes} for n in range(first, min(ARGS.jobs, first + at_once))]
        cluster.call(
            "put", {"port": f"{name}/in", "client": "c", "seq": first + 1, "done": first, "values": values}
        ).check()
    seq, given, refused, example, end = 1, 0, 0, "", now() + 25
    while given + ARGS.batch <= ARGS.jobs and now() < end:
        timeout = 20_000 if ARGS.control else ARGS.timeout_ms
        answer = cluster.take(f"{name}/work", "w", seq, count=ARGS.batch, timeoutMs=timeout, done=seq - 1)
        require(answer.status in (200, 207, 503), answer)
        results = []
        for outcome in answer.body.get("outcomes", []):
            if outcome["outcome"] == "unknown":
                break
            seq += 1
            if outcome["outcome"] == "completed":
                results.append({"ticket": outcome["value"]["ticket"], "value": 1})
            else:
                refused += 1
                example = example or f"; take {seq - 1} got {outcome} beside {ARGS.jobs - given - len(results)} jobs"
        if results:
            body = {"port": f"{name}/result", "client": "w", "seq": given + 1, "values": results}
            background(lambda body=body: cluster.call("put", body))
        given += len(results)
    return refused, seq - 1, example


def case() -> Verdict:
    with Cluster() as cluster:
        names = [f"queue{n}" for n in range(ARGS.queues)]
        for name in names:
            body = '(in, work, result, out, failed) { jobs<"", "1h", 3, 1000000>(in, work, result, out, failed) }'
            cluster.deploy(name, body, cluster.site_of(0))
        runs = [each.result() for each in [background(lambda name=name: work(cluster, name)) for name in names]]
    refused, takes = sum(r[0] for r in runs), sum(r[1] for r in runs)
    return not refused, f"{refused} of {takes} takes were refused while jobs waited{max(r[2] for r in runs)}"


run(case)
