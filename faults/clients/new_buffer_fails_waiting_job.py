#!/usr/bin/env python3
"""No job leaves by `failed` for an attempt that still lies in a buffer on its way to the workers, "even with one try"
(docs/language.md, decision 14).

A job with one try waits at `work`, with no worker. A change then puts a fifo behind `work`. The job has not been
given out before that. With --control the job is put after the change."""

from harness.cluster import Cluster, Verdict, options, run


def body(way: str) -> str:
    return f'(in, work, result, out, failed) {{ jobs<"", "1s", 1, 100>(in, given, result, out, failed) {way} }}'


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, "256m") as c:
        c.deploy("w", body("sync(given, work)"))
        if not args.control:
            c.put("w/in", "shop", 1, "sound").check()
        c.try_deploy("w", body("fifo<9>(given, work)"), "--yes").check()
        if args.control:
            c.put("w/in", "shop", 1, "sound").check()
        failed = c.take("w/failed", "audit", 1, timeoutMs=6000)
        work = c.take("w/work", "worker", 1, timeoutMs=1000, confirm=True)
    return not failed.ok, f"failed: {failed.value}; the first worker then got {work.value}"


if __name__ == "__main__":
    run(case)
