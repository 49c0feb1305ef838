#!/usr/bin/env python3
"""A saved request ends within a second of its token, also when no connection holds it any more.

A put waits at a high input, and the server that took it is killed: a forwarder, or with `--via leader` the port's
leader. Then its token is revoked, or expires. A take 2 s later must get nothing. With `--control` the token stays
good, and the take must get the item.
"""

import json
import time
from typing import Any

from harness.cluster import Verdict, background, finish, now, options, require, run, spawn, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand

TOKEN_SECONDS = 15


def case() -> Verdict:
    args = options(way=("revoke", "expire"), via=("forwarder", "leader"), control=False)
    with ByHand(heap="512m") as cluster:
        (secured := Secured(cluster)).launch()
        folder, call, env = secured.folder, secured.call, secured.env
        source = cluster.file("p.treo", "import reo.prioritymerger; p(hi, lo, out) { prioritymerger(hi, lo, out) }")
        require(until(lambda: finish(spawn("deploy", source, env=env)).code == 0, 90), "the cluster did not start")
        require(until(lambda: finish(spawn("status", "--check", env=env)).code == 0, 90), "it is not healthy")
        leader = cluster.index(call(0, "status", {"connector": "p"})["connectors"][0]["fragments"][0]["server"])
        via = leader if args.via == "leader" else (leader + 1) % 3
        expires = args.way == "expire" and not args.control
        grants = "--client", "crane", "--put", "p/hi", "--lifetime", f"{TOKEN_SECONDS}s" if expires else "1h"
        token = json.loads(finish(spawn("credentials", "token", *grants, "--dir", folder, "--json")).check().out)
        issued = now()
        put = {"port": "p/hi", "client": "crane", "seq": 1, "value": "item", "timeoutMs": 80_000}
        answer = background(lambda: call(via, "put", put, token["token"]))
        time.sleep(4)
        require(not answer.done(), "the put did not wait")
        cluster.stop(via, "kill")
        if expires:
            time.sleep(max(0, issued + TOKEN_SECONDS - now()))
        elif not args.control:
            for server in cluster.servers:
                (folder / "servers" / server.id / "revoked.txt").write_text(token["id"] + "\n")
        time.sleep(2)

        def take() -> dict[str, Any]:
            return call((via + 1) % 3, "take", {"port": "p/out", "client": "r", "seq": 1, "timeoutMs": 1000})

        require(until(lambda: take().get("outcome") in ("completed", "refused"), 30), "the take got no outcome")
        taken = take()
    return ("value" in taken) == args.control, f"the take got {taken}"


run(case)
