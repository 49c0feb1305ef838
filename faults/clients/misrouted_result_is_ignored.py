#!/usr/bin/env python3
"""A result that is put in time with a live ticket finishes its job, or the put is rejected, as any other put to the
wrong partition is with 421.

A worker over HTTP puts its result to the other partition. With --control it goes to the job's partition.
"""

from harness.cluster import Cluster, Verdict, options, run

BODY = '(in, work, result, out, failed) { jobs<"", "8s", 1, 100>(in, work, result, out, failed) }'


def case() -> Verdict:
    chosen = options(control=False)
    with Cluster(1, "256m") as c:
        c.try_deploy("w", BODY, "--partitions", 2, "--key", "id").check()
        c.put("w@1/in", "shop", 1, {"id": "a"}).check()
        ticket = c.take("w@1/work", "worker", 1).check().value["ticket"]
        report = c.put(f"w@{int(chosen.control)}/result", "worker", 1, {"ticket": ticket, "value": "ok"})
        if not report.ok:
            return report.status == 421 and not chosen.control, f"the put was rejected: {report}"
        done = c.take("w@1/out", "audit", 1, timeoutMs=2000)
        failed = None if done.ok else c.take("w@1/failed", "audit", 1, timeoutMs=12_000).value
    return done.ok, f"the result's put completed; out: {done.value}; failed: {failed}"


if __name__ == "__main__":
    run(case)
