#!/usr/bin/env python3
"""After `recover --all`, steps across a cut fire again (docs/operations.md, Recovering shards; promise 5).

Two plain `sync`s are cut between site a and a `durability: site` shard at site d. Site d is lost for good, and the
operator runs `recover --all`. A put and a take that wait together must then complete. Earlier in the cluster's life,
site d's servers crashed together, and `recover` went on from two intact copies, which loses nothing. With
`--old PATH`, release 0.3.0's bin/tidelock, the cluster was instead upgraded from that release. `--control` has neither.
"""

import shutil
from pathlib import Path

from harness import cluster as library
from harness.cluster import Answer, Verdict, background, now, options, require, run, say, until
from harness.servers_by_hand import ByHand

OPTIONS = options(control=False, old="", seconds=25)
SITES = "abcddd"
FAR = 3, 4, 5
NAMES = {"east": ("in", "out"), "west": ("out", "in")}


def launch(cluster: ByHand, *servers: int) -> None:
    for server in servers:
        cluster.launch(server, [0, 1, 2], "--expect", 6, "--machine", f"m{server}", site=SITES[server])


def stuck(cluster: ByHand, client: str) -> list[str]:
    """The connectors at which a put and a take do not meet."""

    def insist(method: str, port: str, **more: object) -> Answer:
        end, seq = now() + OPTIONS.seconds, 1
        while True:
            answer = cluster.call(method, {"port": port, "client": client, "seq": seq, "timeoutMs": 5000, **more})
            seq += answer.outcome == "refused"
            if answer.ok or now() > end:
                return answer

    takes = [background(lambda name=name: insist("take", f"{name}/out")) for name in NAMES]
    puts = [background(lambda name=name: insist("put", f"{name}/in", value=1)) for name in NAMES]
    return [name for name, put, take in zip(NAMES, puts, takes) if not (put.result().ok & take.result().ok)]


def recover(cluster: ByHand, up: int) -> None:
    def is_due() -> bool:
        status = cluster.status()
        return sum(server["up"] for server in status.get("servers", [])) == up and int(status["unavailable"]) > 0

    require(until(lambda: is_due() and "to start" not in "".join(cluster.waits()), 60), cluster.waits())
    say(cluster.cli("recover", "--all", "--yes").check().out.strip())


def case() -> Verdict:
    new, upgrades = library.TIDELOCK, bool(OPTIONS.old) and not OPTIONS.control
    library.TIDELOCK = Path(OPTIONS.old).absolute() if upgrades else new
    with ByHand(heap="384m") as cluster:
        cluster.environment = {"TIDELOCK_JAVA_OPTS": "-XX:TieredStopAtLevel=1"}
        launch(cluster, *range(6))
        require(cluster.becomes_healthy(6), cluster.waits())
        for name, (far, near) in NAMES.items():
            rules = f"[{{nodes: {far}, site: d, durability: site}}, {{nodes: {near}, site: a}}]"
            cluster.deploy(name, "(in, out) { sync(in, out) }", rules)
        if upgrades:
            cluster.kill_everything()
            library.TIDELOCK = new
            launch(cluster, *range(6))
        elif not OPTIONS.control:
            for server in FAR:
                cluster.stop(server, "kill")
            launch(cluster, 3, 4)
            recover(cluster, up=5)
            shutil.rmtree(cluster.servers[5].data)
            launch(cluster, 5)
        require(cluster.becomes_healthy(6), cluster.waits())
        require(not stuck(cluster, "before"), "no step fired before the site was lost")

        for server in FAR:
            cluster.stop(server, "kill")
        recover(cluster, up=3)
        require(until(lambda: cluster.status().get("unavailable") == 0, 60), cluster.waits())
        names = stuck(cluster, "after")
        for name in names:
            say(cluster.cli("why", f"{name}/in").text)
    return not names, f"connectors without a step for {OPTIONS.seconds} s after recover: {names}"


run(case)
