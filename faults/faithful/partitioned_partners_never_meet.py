#!/usr/bin/env python3
"""`deploy --partitions` names and refuses a connector that would mean something else in partitions, unless it gets
`--independent` (docs/partitions.md). If it accepts one, requests that meet in the whole connector must meet in it.

--way alternator: the shipped example. The writers alice and bob put in one step, and their names pick their
partitions.
--way pair: a `binop` pairs any order with any truck, behind two fifos. The acknowledged items must leave as a pair.
--way limit: the manual's rate limit lets 2 items pass in an hour. (The manual says that capacity holds per
partition.)
With --control the connector has no partitions.
"""

from harness.cluster import Cluster, Result, Verdict, finish, options, require, run, say

PAIR = """import reo.fifo; import reo.binop;
c(order, truck, out) { fifo<100>(order, o) fifo<100>(truck, t) binop<"[a, b]">(o, t, p) fifo<100>(p, out) }"""
LIMIT = """import reo.delay; import reo.fifo; import reo.syncdrain; import reo.transformer;
c(in, out) { transformer<"0">(in, permit) delay<"1h", 2>(permit, back) syncdrain(back, back) fifo<100000>(in, out) }"""


def alternator(c: Cluster) -> Verdict:
    writers = ("a", "alice"), ("b", "bob")
    puts = [c.start("put", f"c/{port}", f'"{name}"', "--client", name, "--timeout", "12s") for port, name in writers]
    take = c.cli("take", "c/out", "--client", "reader", "--count", 2, "--timeout", "10s")
    codes = [finish(put).code for put in puts]
    return codes == [0, 0], f"with all three parties waiting, the puts exit with {codes} and the take gets {take.out!r}"


def pair(c: Cluster) -> Verdict:
    c.cli("put", "c/order", '"order 1"', "--client", "alice").check()
    c.cli("put", "c/truck", '"truck 1"', "--client", "bob").check()
    take = c.cli("take", "c/out", "--client", "reader", "--timeout", "8s")
    say("status --check exits with", c.cli("status", "--check").code)
    return take.code == 0, f"an order and a truck were acknowledged, and the take gets {take.text!r}"


def limit(c: Cluster) -> Verdict:
    def put(number: int) -> Result:
        return c.cli("put", "c/in", number, "--client", f"firm-{number}", "--timeout", "200ms")

    passed = sum(put(number).code == 0 for number in range(10))
    return passed == 2, f"{passed} items passed a limit of 2"


def case() -> Verdict:
    chosen = options(way=("alternator", "pair", "limit"), control=False)
    with Cluster(3, "256m") as c:
        text = {"pair": PAIR, "limit": LIMIT}.get(chosen.way)
        source = c.file("c.treo", text) if text else "examples/alternator.treo"
        division = [] if chosen.control else ["--partitions", 4 if chosen.way == "limit" else 2]
        deploy = c.cli("deploy", source, "--name", "c", *division)
        say(deploy.text)
        if deploy.code:
            require("--independent" in deploy.text, deploy.text)
            return True, "the deploy was refused"
        return {"alternator": alternator, "pair": pair, "limit": limit}[chosen.way](c)


if __name__ == "__main__":
    run(case)
