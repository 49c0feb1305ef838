#!/usr/bin/env python3
"""A saved request ends only with its own token, also if a server of release 0.4.0 saved it during a rolling upgrade.

Two servers run this release, and s3, which leads a `lossy`, still runs 0.4.0. While s3 restarts, a reader's take times
out. Then the reader gets a new token, the former is revoked, and its next take waits at s3. That is killed, or with
`--fault terminate` stopped as planned, and an item is put. The take must get it. With `--control` the former token
stays good. `--old` is 0.4.0's bin/tidelock.
"""

import json
import time
from pathlib import Path

from harness import cluster as library
from harness.cluster import Json, Verdict, background, finish, options, require, run, spawn, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    args = options(old="", fault=("kill", "terminate"), control=False)
    require(args.old, "give --old")
    with ByHand(heap="512m") as c:
        secured = Secured(c)
        folder, call = secured.folder, secured.call
        grants = "--client", "reader", "--take", "feed/out", "--dir", folder, "--json"
        former, latter = (json.loads(finish(spawn("credentials", "token", *grants)).check().out) for _ in range(2))

        def launch(server: int, old: bool = True) -> None:
            new = library.TIDELOCK
            library.TIDELOCK = Path(args.old).absolute() if old else new
            secured.launch(server)
            library.TIDELOCK = new

        def take(via: int, seq: int, token: Json, millis: int) -> Json:
            body = {"port": "feed/out", "client": "reader", "seq": seq, "timeoutMs": millis}
            return call(via, "take", body, token["token"])

        def old_leads() -> bool:
            status = call(0, "status", {"connector": "feed"})
            return status.get("underReplicated") == 0 and status["connectors"][0]["fragments"][0]["server"] == "s3"

        for server in range(3):
            launch(server)
        require(until(lambda: call(0, "status", {}).get("underReplicated") == 0, 40), "the cluster did not start")
        source = c.file("feed.treo", "import reo.lossy; feed(in, out) { lossy(in, out) }")
        finish(spawn("deploy", source, "--placement", c.file("feed.yaml", c.site_of(2)), env=secured.env)).check()
        for server in 0, 1:
            c.stop(server)
            launch(server, old=False)
            require(until(old_leads, 40), "the upgraded server did not rejoin")

        c.stop(2)
        require(until(lambda: take(0, 1, former, 500).get("outcome") == "refused", 20), "the first take did not end")
        launch(2)
        require(until(old_leads, 60), "s3 does not lead again")
        for each in [] if args.control else c.servers:
            (folder / "servers" / each.id / "revoked.txt").write_text(former["id"] + "\n")
        time.sleep(2)
        waiting = background(lambda: take(2, 2, latter, 50_000))
        time.sleep(2)
        require(not waiting.done(), "the second take does not wait")
        c.stop(2, args.fault)
        put = {"port": "feed/in", "client": "writer", "seq": 1, "value": "item"}
        require(until(lambda: call(0, "put", put).get("outcome") == "completed", 20), "the put did not complete")
        taken = take(0, 2, latter, 1000)
    return taken.get("value") == "item", f"the put completed, and the take got {taken}"


if __name__ == "__main__":
    run(case)
