#!/usr/bin/env python3
"""No job circles without end because a filter drops its attempts (decision 14); such an attempt counts.

Behind `work`, a join pairs each attempt with its quote, a filter drops dear ones, and an xrouter gives the rest to
whichever of two ports has a take. A confirming take waits at `a` all the time. One has been at `b`, and has gone.
The key's first job has two tries of 1 s and is dropped. With --control a take waits at `b` too."""

from harness.cluster import Cluster, Verdict, background, options, run, say

BODY = """(in, a, b, late, result, out, failed) {
  jobs<"value.id", "1s", 2, 100>(in, given, result, out, failed)
  sync(given, j[1]) transformer<"{'ticket': value.ticket, 'price': 10 * int(value.job.tonnes)}">(given, j[2])
  join<"value.ticket", "1h", 99>(j[1..2], both, late)
  filter<"value.items[1].price < 100">(both, cheap)
  xrouter(cheap, a, b)
}"""


def case() -> Verdict:
    args = options(control=False, seconds=25)
    with Cluster(1, "256m") as c:
        c.deploy("w", BODY)
        c.take("w/b", "gone", 1, confirm=True, timeoutMs=100)
        for port in "ab" if args.control else "a":
            background(lambda port=port: c.take(f"w/{port}", "worker", 1, confirm=True, timeoutMs=50_000))
        c.put("w/in", "shop", 1, {"id": "A", "tonnes": 50}).check()
        c.put("w/in", "shop", 2, {"id": "A", "tonnes": 5}).check()
        failed = c.take("w/failed", "audit", 1, timeoutMs=1000 * args.seconds)
        say(c.cli("inspect", "w", "--key", "A").text)
        free, check = c.metric("uncounted_retries"), c.cli("status", "--check").code
    return failed.ok, f"failed: {failed.value}; {free:.0f} free retries; status --check exits with {check}"


if __name__ == "__main__":
    run(case)
