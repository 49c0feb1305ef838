#!/usr/bin/env python3
"""Outcomes outlast an undeploy. If something erases them, a deploy under that name needs --reuse.

An import is put and delivered, and the queue is undeployed. A restore into that cluster is interrupted, and given
up with `restore --abandon`. The queue is deployed again with no flag, and the import is run again, which must
deliver nothing twice. With --control no restore is begun.
"""

import os

from harness.cluster import QUEUE, Cluster, Verdict, options, require, require_in_time, run, say, until


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="512m") as c:
        c.try_deploy("q", QUEUE, "--history", "1h").check()
        c.deploy("ballast", QUEUE)
        for seq in range(1, 61):
            c.put("ballast/in", "w", seq, os.urandom(500_000).hex(), done=seq - 1).check()
        lines = "put", "q/in", "--client", "import", "--seq", 1
        c.cli(*lines, feed="1\n2\n3\n").check()
        require(c.drain("q/out", client="first")[0] == [1, 2, 3], "the import did not arrive")
        c.cli("backup", c.root / "backup").check()
        c.cli("undeploy", "ballast", "--force").check()
        c.cli("undeploy", "q").check()
        if not control:
            restore = c.start("restore", c.root / "backup")
            until(lambda: "a restore to finish" in str(c.call("status", {}).body), 60, 0.02)
            restore.kill()
            restore.wait()
        abandon = c.cli("restore", "--abandon").check()
        say(abandon.text)
        require_in_time(control or "given up" in abandon.text, "the restore was not caught under way")
        say("history:", c.cli("history", "q").last_line)
        deploy = c.try_deploy("q", QUEUE)
        if deploy.code != 0:
            return "--reuse" in deploy.text, deploy.text
        say(c.cli(*lines, feed="1\n2\n3\n").text)
        twice = c.drain("q/out", client="second")[0]
    return not twice, f"the deploy needed no --reuse, and these were delivered a second time: {twice}"


if __name__ == "__main__":
    run(case)
