#!/usr/bin/env python3
"""`trace` shows each step of a connector, or counts it in `skipped` (journal/showing-backlogs.md).

One writer puts about 200 items a second, far below the trace's limit, while the connector is moved. Each acknowledged
put must be shown or counted. `--event change` redeploys it, `--event pause` pauses the server that serves the trace,
`--event kill` kills the connector's leader, and `--event none` is the control.
"""

import json
import time
from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness.cluster import Cluster, Json, Verdict, background, options, require, run, say, until


def case() -> Verdict:
    event = options(event=("move", "change", "pause", "kill", "none")).event
    with Cluster(faults=event == "pause") as cluster:
        cluster.deploy("q", "(in, out) { fifo<100000>(in, out) }")
        home = cluster.leader("q")
        via = (home + 1) % 3
        entry = via if event == "kill" else home
        link = HTTPConnection(urlsplit(cluster.servers[via].http).netloc)
        link.request("POST", "/v1/trace", json.dumps({"connector": "q"}))
        stream = link.getresponse()
        require(stream.status == 200, stream.status)
        steps: list[Json] = []
        background(lambda: steps.extend(json.loads(line) for line in stream if line.strip()))
        stop: list[bool] = []

        def write() -> int:
            seq = 0
            while not stop:
                seq += 1
                require(until(lambda: cluster.put("q/in", "w", seq, seq, entry, done=seq - 1).ok, 30), "no put")
                time.sleep(0.002)
            return seq

        writer = background(write)
        for turn in range(1, 2 if event in ("pause", "kill") else 7):
            time.sleep(1)
            if event == "move":
                cluster.call("move", {"connector": "q", "to": cluster.servers[(home + turn) % 3].id}).check()
            elif event == "change":
                cluster.try_deploy("q", f"(in, out) {{ fifo<{100000 + turn}>(in, out) }}", "--yes").check()
            elif event == "kill":
                cluster.fail("kill", home)
            elif event == "pause":
                cluster.fail("pause", via)
                time.sleep(7)
                cluster.heal()
        time.sleep(3)
        stop.append(True)
        puts = writer.result()
        time.sleep(2)
        shown, skipped = len({step["step"] for step in steps}), sum(step["skipped"] for step in steps)
        seen = {int(use["value"]) for step in steps for use in step["uses"] if use.get("value")}
        edges = [seq for seq in range(1, puts + 2) if (seq in seen or seq > puts) != (seq - 1 in seen or seq == 1)]
        say("puts not shown:", ", ".join(f"{first}-{end - 1}" for first, end in zip(edges[::2], edges[1::2])))
        hidden = puts - shown - skipped
        return hidden <= 0, f"{puts} puts: {shown} steps shown, {skipped} counted as skipped, {hidden} neither"


if __name__ == "__main__":
    run(case)
