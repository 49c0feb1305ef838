#!/usr/bin/env python3
"""`undeploy` is refused while items are undelivered, and so is a change that leaves them no buffer
(docs/operations.md, Changing and removing connectors). That holds for items which `dead retry` has put back.

A carrier's items lack a field, and become dead letters. A change mends the expression and removes that carrier's
put port, but keeps its buffer. `dead retry` moves the letters back to it. Then the connector is undeployed without
--force or, with --then change, the buffer is removed. Some command must be refused, or the items must still arrive.
With --control the put port stays.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say, until

ITEMS = 10
OLD, NEW = "fifo<100>(old, x) ", "fifo<100>(new, x) "
STRICT = """transformer<"{'n': value.n, 'teu': value.teu}">(x, out) """
MENDED = """transformer<"{'n': value.n, 'teu': has(value.teu) ? value.teu : 0}">(x, out) """


def case() -> Verdict:
    chosen = options(then=("undeploy", "change"), control=False)
    with Cluster(1, "512m") as c:

        def letters() -> int:
            return len(c.call("dead-list", {"connector": "intake"}).body.get("letters", []))

        c.deploy("intake", f"(old, new, out) {{ {OLD + NEW + STRICT} }}")
        for seq in range(1, ITEMS + 1):
            c.put("intake/old", "carrier", seq, {"n": seq}).check()
        require(c.take("intake/out", "reader", 1, timeoutMs=1000).outcome == "refused", "a bad item passed")
        require(until(lambda: letters() == ITEMS, 30), "the items did not become letters")
        both = f"(old, new, out) {{ {OLD + NEW + MENDED} }}"
        closed = f"(new, out) {{ {OLD + NEW + MENDED} }}"
        results = [c.try_deploy("intake", both if chosen.control else closed, "--yes")]
        results.append(c.cli("dead", "retry", "intake", "--all"))
        if chosen.then == "change":
            results.append(c.try_deploy("intake", f"(new, out) {{ {NEW + MENDED} }}", "--yes"))
        else:
            results.append(c.cli("undeploy", "intake"))
            if results[-1].code == 0:
                c.deploy("intake", both)
        for result in results:
            say(f"exit {result.code}: {result.text}")
            require(result.code in (0, 1), result.text)
        items, last = c.drain("intake/out")
        require(last.outcome == "refused", last)
        left = letters()
    return len(items) + left == ITEMS, f"of {ITEMS} acknowledged items, {len(items)} arrived and {left} are letters"


if __name__ == "__main__":
    run(case)
