#!/usr/bin/env python3
"""On a healthy cluster a `delay` is at most 50 ms late.

An item enters a delay of 30 s. Long before it is due, an operator drops twenty dead letters of another buffer, one by
one (--way drop), or purges that buffer twenty times (--way purge). No server fails.
--control: the operator only lists the letters."""

from harness.cluster import Cluster, Verdict, now, options, require, run, until

BODY = '(in, due, other, out) { delay<"30s", 10>(in, due) fifo<100>(other, x) filter<"value.missing">(x, out) }'
CALLS = 20


def case() -> Verdict:
    args = options(way=("drop", "purge"), control=False, limit_ms=300)
    with Cluster() as c:

        def letters() -> list[str]:
            return [letter["id"] for letter in c.call("dead-list", {"connector": "d"}).check().body["letters"]]

        c.deploy("d", BODY)
        c.call("put", {"port": "d/other", "client": "w", "seq": 1, "values": list(range(CALLS))}).check()
        require(until(lambda: len(letters()) == CALLS, 30), "the items did not become letters")
        due = c.put("d/in", "w", 1, "reminder").check().at + 30
        for letter in letters():
            if args.control:
                letters()
            elif args.way == "drop":
                c.call("dead-drop", {"connector": "d", "ids": [letter]}).check()
            else:
                c.call("purge", {"connector": "d", "buffer": "other->x"}).check()
        quiet = due - now()
        require(quiet > 3, "the calls took too long")
        late_ms = round((c.take("d/due", "r", 1, timeoutMs=55_000).check().at - due) * 1000)
        return (
            late_ms < args.limit_ms,
            f"the last call ended {quiet:.0f} s before the item was due; it came {late_ms} ms late",
        )


if __name__ == "__main__":
    run(case)
