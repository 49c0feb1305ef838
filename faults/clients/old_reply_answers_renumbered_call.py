#!/usr/bin/env python3
"""A call returns the reply to that very call, or none, also once its name's numbers have begun anew.

A call runs out of time. Its port is then renamed, or with --way erase its name is erased there, so the port knows
nothing of its numbers. The service then answers the first call and the next, and copies only `client` and `seq`."""

from harness.cluster import Cluster, Verdict, background, options, run
from harness.services import execute

BODY = """(ASK, request, answer, reply, unclaimed) {
  stamp(ASK, asked) fifo<100>(asked, request) mailbox<"value.client", "1h", 100>(answer, reply, unclaimed)
}"""
CALL = """
import sys, tidelock
with tidelock.connect() as cluster, cluster.caller(sys.argv[1], "c/reply", "firm") as caller:
    try:
        print(caller.call(sys.argv[2], float(sys.argv[3])).parse()["to"])
    except tidelock.NoReplyError:
        print("nothing")"""


def case() -> Verdict:
    args = options(way=("rename", "erase"))
    with Cluster(1) as c:
        c.deploy("c", BODY.replace("ASK", port := "ask"))
        execute(c, "python", CALL, "c/ask", "first", 2).check()
        first = c.take("c/request", "service", 1).check().value
        if args.way == "rename":
            c.try_deploy("c", BODY.replace("ASK", port := "order"), "--yes").check()
        else:
            c.cli("collect", "c/ask", "--client", "firm", "--erase").check()
        second = background(lambda: execute(c, "python", CALL, f"c/{port}", "second", 30))
        for seq, request in enumerate([first, c.take("c/request", "service", 2).check().value], 1):
            reply = {"client": request["client"], "seq": request["seq"], "to": request["value"]}
            c.put("c/answer", "service", seq, reply).check()
        got = second.result().check().out.strip()
    return got == "second", "the second call got " + ("no reply" if got == "nothing" else f"the reply to the {got}")


if __name__ == "__main__":
    run(case)
