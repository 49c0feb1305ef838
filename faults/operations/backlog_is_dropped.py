#!/usr/bin/env python3
"""A backlog is dropped while all servers are killed, and the command is repeated. The connector then gives only new
items, a request at or below `done` does not fire again, and the chunk files go. So do the marks of a forgotten name,
which is then deployed only on purpose."""

import time

from harness.cluster import Cluster, Result, Verdict, background, options, require, run, until
from harness.long_queue import LongQueue, chunks

SHORT = "(in, out) { fifo<9>(in, out) }"


def case() -> Verdict:
    args = options(way=("purge", "drop", "force"), megabytes=100, kill_after=1.0)
    with Cluster(heap="256m") as c:
        queue = LongQueue(c)
        name = queue.name
        c.put(f"{name}/in", "old", 1, "old").check()
        c.put(f"{name}/in", "old", 2, "old", done=1).check()
        queue.fill(args.megabytes)
        require("--drop 'in->out'" in c.try_deploy(name, SHORT, "--yes").text, "the refusal names no flag")
        if c.try_deploy(name, SHORT, "--yes", "--keep", "in->out", "--drop", "in->out").code != 2:
            return False, "a buffer that was to be kept could be dropped"

        def drop() -> Result:
            if args.way == "purge":
                return c.cli("purge", name, "in->out", "--yes")
            if args.way == "drop":
                return c.try_deploy(name, SHORT, "--yes", "--drop", "in->out")
            return c.cli("undeploy", name, "--force")

        command = background(drop)
        time.sleep(args.kill_after)
        for server in range(3):
            c.stop(server, "kill")
        c.up().check()
        command.result()
        c.await_health()
        drop().check()
        if args.way == "force":
            c.deploy(name, SHORT)

        c.put(f"{name}/in", "new", 1, "purged").check()
        purge = {"connector": name, "buffer": "in->out", "id": "once", **c.as_it_is(name)}
        counts = [c.call("purge", purge).check().body["dropped"]]
        c.put(f"{name}/in", "new", 2, "kept").check()
        counts.append(c.call("purge", purge).check().body["dropped"])
        repeat = c.put(f"{name}/in", "old", 1, "old").status
        left = c.drain(f"{name}/out")[0]
        if (counts, repeat, left) != ([1, 1], 410, ["kept"]):
            return False, f"a purge and its repeat said {counts}, an old put got {repeat}, and {len(left)} items came"

        codes = [
            c.cli("undeploy", name, "--forget", "--force").code,
            c.try_deploy(name, SHORT).code,
            c.try_deploy(name, SHORT, "--reuse").code,
        ]
        if codes != [0, 1, 0] or not c.put(f"{name}/in", "old", 1, "afresh").ok:
            return False, f"forgetting, deploying and reusing the name ended with {codes}"
        freed = until(lambda: not any(chunks(c, server) for server in range(3)), 60)
        return freed, f"{len(chunks(c, 0))} chunks are left on the first server"


if __name__ == "__main__":
    run(case)
