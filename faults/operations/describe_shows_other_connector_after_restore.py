#!/usr/bin/env python3
"""After a restore, `describe` and so the console show the restored connector, and not one that ran there before.

A new cluster gets a trial connector, which is looked at and then undeployed with --forget. Another cluster's backup
is restored into it. With --control nobody has looked at the trial connector.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say

TRIAL = "(ping, pong) { fifo<7>(ping, pong) }"


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="256m") as old, Cluster(1, heap="256m") as new:
        old.deploy("q", QUEUE)
        true = old.call("describe", {"connector": "q"}).check().body["connector"]
        old.cli("backup", old.root / "backup").check()
        new.deploy("trial", TRIAL)
        if not control:
            new.call("describe", {"connector": "trial"}).check()
        new.cli("undeploy", "trial", "--forget").check()
        new.cli("restore", old.root / "backup").check()
        shown = new.call("describe", {"connector": "q"}).check().body["connector"]
        say(shown)
    return shown == true, f"q has the nodes {true['nodes']}, and `describe q` gives {shown['nodes']}"


if __name__ == "__main__":
    run(case)
