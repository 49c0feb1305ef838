#!/usr/bin/env python3
"""`purge` drops a buffer's items, and a change that only enlarges a fifo keeps them (docs/operations.md). Neither is
refused for a port that it leaves as it is.

A reader leaves without saying `done`, and its connector is undeployed. The name is deployed again, with that port in
the other direction. With --control the reader has said `done`.
"""

from harness.cluster import Cluster, Verdict, options, run, say


def case() -> Verdict:
    chosen = options(control=False)
    with Cluster(1, "512m") as c:
        c.deploy("t", "(a, b) { fifo<10>(a, b) }")
        c.put("t/a", "writer", 1, 1).check()
        c.take("t/b", "reader", 1).check()
        if chosen.control:
            c.call("done", {"port": "t/b", "client": "reader", "done": 1}).check()
        c.cli("undeploy", "t").check()
        if c.try_deploy("t", "(a, b) { fifo<10>(b, a) }").code == 1:
            return True, "the deploy that turns the port was refused"
        c.put("t/b", "other", 1, 1).check()
        say("collect:", c.cli("collect", "t/b", "--client", "reader").last_line)
        results = [c.cli("purge", "t", "b->a", "--yes"), c.try_deploy("t", "(a, b) { fifo<20>(b, a) }", "--yes")]
    for result in results:
        say(f"exit {result.code}: {result.last_line}")
    refused = sum(result.code != 0 for result in results)
    return not refused, f"{refused} of 2 commands were refused"


if __name__ == "__main__":
    run(case)
