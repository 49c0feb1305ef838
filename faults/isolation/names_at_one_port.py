#!/usr/bin/env python3
"""Each of `--size` short-lived writers puts one item under a name of its own, says `done`, and never returns. The next
new writer is served too. After a failover, no earlier put fires again."""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Bystander, Cluster, Verdict, now, options, run, say, until


def case() -> Verdict:
    args = options(size=70_000)
    with Cluster(heap="2g") as c, ThreadPoolExecutor(24) as pool:
        c.deploy("q", "(in, out) { fifo<1000000>(in, out) }", c.site_of(0))
        near = Bystander(c, c.queue_on(0))

        def write(number: int) -> bool:
            if c.put("q/in", f"pod-{number}", 1, number).ok:
                return c.call("done", {"port": "q/in", "client": f"pod-{number}", "done": 1}).ok
            return False

        served = 0
        for first in range(0, args.size, 10_000):
            began = now()
            served += sum(pool.map(write, range(first, min(first + 10_000, args.size))))
            say(f"{served:,} served, the last in {now() - began:.0f} s;", near.read())
        c.fail("kill", 0)
        until(lambda: c.put("q/in", "late", 1, 0, via=1).ok, 30)
        sample = range(0, args.size, max(1, args.size // 500))
        again = sum(pool.map(lambda number: c.put("q/in", f"pod-{number}", 1, number, via=1).status != 410, sample))
    figure = f"{served:,} of {args.size:,} writers were served; {again} of {len(sample)} late puts got no 410"
    return served == args.size and not again, figure


if __name__ == "__main__":
    run(case)
