#!/usr/bin/env python3
"""A request follows failovers for its timeout. An HTTP client resumed (or was erased) before a fault, and nobody
else uses its name. A put that it sends during the fault completes, and is not told that it was superseded.

The put goes through a server that has not seen the name. With `--fault restart` two other servers restart. With `all`
every copy does, and the put goes to a server that has none, or else to the first that is back. `--after` is the time
from the name's last use to the fault."""

import time
from pathlib import Path
from subprocess import DEVNULL

from harness.cluster import QUEUE, Cluster, Verdict, background, options, require, run, say, until


def case() -> Verdict:
    args = options(earlier=("resume", "forget", "nothing"), fault=("restart", "pause", "all"), servers=3, after=3.0)
    with Cluster(args.servers, heap="512m") as c:
        c.deploy("q", QUEUE)
        c.await_health()
        leader = c.leader("q")
        copies = [c.index(copy) for copy in c.fragment("q")["copies"]]
        third, via = (copy for copy in copies if copy != leader)
        via = next((server for server in range(args.servers) if server not in copies), via)
        name = {"port": "q/in", "client": "billing"}
        if args.earlier == "forget":
            c.put("q/in", "billing", 1, "old", third).check()
            c.call("forget", name, third).check()
        if args.earlier != "nothing":
            c.call("resume", name, third).check()
        if args.after:
            c.put("q/in", "billing", 1, "a", third).check()
            time.sleep(args.after)
        seq = 2 if args.after else 1
        commands = [Path(f"/proc/{server.pid}/cmdline").read_text().split("\0")[:-1] for server in c.servers]

        def start(server: int) -> None:
            words = commands[server]
            c.start(*words[words.index("server") :], heap=c.heap, stdout=DEVNULL, stderr=DEVNULL)

        down = copies if args.fault == "all" else [leader, third] if args.fault == "restart" else []
        if args.fault == "pause":
            c.fail("pause", leader)
        for server in down:
            c.stop(server, "kill")
        if via in down:
            down.remove(via)
            start(via)
            require(until(lambda: c.call("status", {}, via).status, 60, 0.05), "the first server did not come back")
        put = background(lambda: c.put("q/in", "billing", seq, "b", via, timeoutMs=50_000))
        time.sleep(12 if down else 0)
        for server in down:
            start(server)
        answer = put.result()
        say("its repeat:", c.put("q/in", "billing", seq, "b", via))
        return answer.outcome == "completed", f"the put: {answer}"


if __name__ == "__main__":
    run(case)
