#!/usr/bin/env python3
"""A queue with a filter behind it has reached its `--max-bytes`, so its writer waits. One item in twenty lacks the
filter's field. A reader then comes, and must get every good item: the limit holds writers back "while takes go on"
(docs/operations.md, Disk space), and a failing expression "never wedges the connector". All the bad items together are
under a sixth of the limit.

`--control` deploys it without a limit.
"""

import json
import time

from harness.cluster import Cluster, Verdict, options, require, run, say, until

BODY = '(in, out) { fifo<1000000000>(in, x) filter<"value.amount >= 0">(x, out) }'


def item(number: int, every: int) -> str:
    return json.dumps({"amont" if number % every == every - 1 else "amount": number, "text": "x" * 10_000})


def held(c: Cluster) -> dict[str, int]:
    buffers = c.call("status", {"connector": "orders"}).check().body["connectors"][0]["buffers"]
    return {buffer["name"]: buffer["fill"] or 0 for buffer in buffers}


def case() -> Verdict:
    args = options(control=False, items=6000, every=20, limit="20MB")
    items = [item(number, args.every) for number in range(args.items)]
    good = [line for line in items if "amount" in line]
    with Cluster() as c:
        limit = [] if args.control else ["--max-bytes", args.limit]
        c.try_deploy("orders", BODY, *limit, rules=c.site_of(0)).check()
        c.start("put", "orders/in", feed="".join(line + "\n" for line in items))
        require(until(lambda: sum(held(c).values()), 60), "the writer put nothing")
        before = None
        while before != (before := held(c)):
            time.sleep(2)
        say("before the reader:", before)
        taken: list[str] = []
        seq = refusals = 0
        while len(taken) < len(good) and refusals < 3:
            seq += 1
            answer = c.take("orders/out", "reader", seq, done=seq - 1, timeoutMs=5000)
            require(answer.outcome in ("completed", "refused"), answer)
            taken += [json.dumps(answer.value)] * answer.ok
            refusals = 0 if answer.ok else refusals + 1
        say("after the reader:", held(c))
        if taken != good:
            say(c.cli("why", "orders/out").text)
        return taken == good, f"{len(taken)} of {len(good)} good items came"


if __name__ == "__main__":
    run(case)
