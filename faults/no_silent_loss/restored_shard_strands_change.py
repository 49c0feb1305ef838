#!/usr/bin/env python3
"""A shard that is lost in the middle of a change, and put back, leaves a connector that runs or can be undeployed.

The backup has 5 items in a queue. They are taken, and the queue is changed to hold 2. All servers crash during that
change, and the old shard's copies are lost. After the backup is put back the queue must run, or else `undeploy --force`
must work, as docs/operations.md says. `--control` takes the backup after the items were taken.
"""

import signal

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Verdict, background, options, require, run, say, until

OPTIONS = options(control=False)


def case() -> Verdict:
    with BackedUp(heap="256m") as cluster:
        cluster.launch_all(SEEDS)
        require(cluster.becomes_healthy(3), cluster.waits())
        cluster.deploy("q", QUEUE, cluster.site_of(0))
        folder = f"groups/shard-{cluster.fragment('q')['shard']}"
        for item in range(1, 6):
            cluster.put("q/in", "w", item, item).check()
        cluster.back_up("backup")
        require(len(cluster.drain("q/out")[0]) == 5, "the items did not come")
        if OPTIONS.control:
            cluster.back_up("backup")
        leader = cluster.index(cluster.status()["catalog"]["leader"])
        background(lambda: cluster.try_deploy("q", "(in, out) { fifo<2>(in, out) }", "--yes", rules=cluster.site_of(1)))
        require(cluster.await_logged(leader, "REPLACING", 0), "the change did not begin")
        cluster.stop_all(signal.SIGKILL)
        cluster.kill_commands()
        cluster.lose(folder)
        cluster.put_back("backup", 0, folder)
        cluster.launch_all(SEEDS)
        if until(lambda: cluster.states() == ["running"], 20):
            return True, "the queue runs"
        say("q is", cluster.states(), "and status --check exits with", cluster.cli("status", "--check").code)
        answer = cluster.call("undeploy", {"name": "q", "force": True})
        return answer.ok, f"the queue stays {cluster.states()}, and undeploy --force answers {answer}"


run(case)
