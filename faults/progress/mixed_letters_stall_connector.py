#!/usr/bin/env python3
"""`dead retry` pauses a connector only as a change does, so on a healthy cluster its other steps go on within a few
commits, and a timeout gets its answer promptly.

A `jobs` has made 2,000 small letters, which came from `out` and `failed` in turn. While they go back, a client puts to
and takes from a plain fifo of the same connector.
--control: all came from `out`."""

import time

from harness.cluster import Bystander, Cluster, Verdict, now, options, require, run, until

BODY = """(in, out, job, ended) {
  fifo<10>(in, out)
  jobs<"", "1h", 1, 100000>(job, work, result, x, x)
  transformer<"{'ticket': value.ticket, (value.job % EVERY == 0 ? 'value' : 'error'): 0}">(work, result)
  filter<"value.missing">(x, ended)
}"""
LETTERS = 2000


def case() -> Verdict:
    args = options(control=False, limit_ms=3000)
    with Cluster() as c:
        c.deploy("d", BODY.replace("EVERY", "1" if args.control else "2"))
        for first in range(0, LETTERS, 1000):
            batch = {"port": "d/job", "client": "w", "seq": first + 1, "values": list(range(first, first + 1000))}
            c.call("put", batch).check()
        require(
            until(lambda: c.call("inspect", {"connector": "d"}).body["deadLetters"]["fill"] == LETTERS, 30), "letters"
        )
        bystander = Bystander(c, "d")
        time.sleep(3)
        bystander.read()
        began = now()
        c.cli("dead", "retry", "d", "--all").check()
        took = now() - began
        time.sleep(0.5)
        waits = bystander.read()
        longest = max(waits.longest_ms, waits.longest_take_ms)
        return longest < args.limit_ms, f"the retry took {took:.1f} s, and the fifo's client waited {longest} ms"


if __name__ == "__main__":
    run(case)
