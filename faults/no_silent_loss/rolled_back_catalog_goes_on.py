#!/usr/bin/env python3
"""If a reachable server knows a later state of the catalog than its copies can supply, the catalog stops until
`recover` (docs/promises.md, 7; docs/operations.md, "Rollbacks that go unnoticed").

Six servers keep five copies. After a snapshot of the disks, the catalog acknowledges a change, and all are killed.
All disks but one of the catalog's go back block by block. Those servers start, and replace the absent copy. When
its server returns, the catalog must stop, and take no deploy.
--change balancer: the change is `balancer off`, 1.5 s before the kill. --change deploy: it is a deploy.
With --control the kill comes 8 s after the change, by when the server has saved its view of the catalog too.
"""

import signal
import time

from harness.backups import SEEDS, VIEW, BackedUp
from harness.cluster import QUEUE, Json, Verdict, options, require, require_in_time, run, say, until


def case() -> Verdict:
    chosen = options(change=("balancer", "deploy"), control=False)
    with BackedUp(heap="200m") as c:

        def launch(servers: list[int]) -> None:
            for server in servers:
                c.launch(
                    server, SEEDS, "--machine", f"m{server}", "--copies", 5, "--expect", 6, "--replace-after", "8s"
                )

        def catalog() -> Json:
            return dict(c.status().get("catalog", {}))

        launch(list(range(6)))
        require(c.becomes_healthy(6, 150), c.waits())
        require(until(lambda: len(catalog()["copies"]) == 5, 60), "the catalog did not get five copies")
        c.deploy("q", QUEUE, c.site_of(0))
        good = c.index(name := max(catalog()["copies"]))
        others = c.others(good)

        # A server saves its view at most every 5 s, so the set-up begins just after a save.
        def saved() -> list[tuple[str, int]]:
            return sorted((path.name, path.stat().st_mtime_ns) for path in c.servers[good].data.glob("catalog*"))

        c.call("balancer", {"on": False}).check()
        time.sleep(6)
        earlier = saved()
        c.call("balancer", {"on": True}).check()
        require(until(lambda: saved() != earlier, 15, 0.02), f"{VIEW} was not saved")
        c.back_up("before")
        earlier = saved()
        if chosen.change == "deploy":
            c.deploy("later", QUEUE)
        else:
            c.call("balancer", {"on": False}).check()
        time.sleep(8 if chosen.control else 1.5)
        c.stop_all(signal.SIGKILL)
        require_in_time(chosen.control or chosen.change == "deploy" or saved() == earlier, "the view was saved")
        for server in others:
            c.roll_back("before", server)

        launch(others)
        require(until(lambda: name not in catalog().get("copies", [name]), 150), "it was not replaced")
        launch([good])

        def is_stopped() -> bool:
            return "`recover`" in str(catalog().get("waitingFor"))

        stopped = until(is_stopped, 45)
        reports = c.status().get("setAside", [])
        say(c.cli("status", "--check").text)
        if stopped:
            return True, f"the catalog has stopped: {catalog()['waitingFor']}"
        require(all(server["up"] for server in c.status()["servers"]), f"{name} did not return")
        deploy = c.try_deploy("afterwards", QUEUE)
        on = c.call("balancer", {}).body.get("on")
    reported = [report["shard"] for report in reports]
    return (
        False,
        f"the catalog goes on: a deploy exits with {deploy.code}; balancer on: {on}; shards reported: {reported}",
    )


if __name__ == "__main__":
    run(case)
