#!/usr/bin/env python3
"""A saved request's lease runs from the last sign of its client, a server's failure withdraws nothing, and no timer
decides whether an item may be lost (docs/promises.md, Waiting).

A library's take is saved at a `lossy`. The operator mistypes `revoked.txt` at one server, which leads, and mends it
14 s later. The reader calls all the while, with a good token. An item that is put through another server after 12 s
must reach it. With `--control` the item is put after 2 s, and the file mended after 4 s.
"""

import time

from harness.cluster import Verdict, background, finish, options, require, run, spawn, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand
from harness.services import command, hear, start

SERVICE = """
import sys, tidelock
reader = tidelock.connect(authority=sys.argv[1], token=sys.argv[2]).reader("feed/out", "reader")
print("open")
print(reader.take().item.text())"""


def case() -> Verdict:
    control = options(control=False).control
    with ByHand(heap="400m") as c:
        (secured := Secured(c)).launch()
        folder, call, env = secured.folder, secured.call, secured.env
        require(until(lambda: finish(spawn("status", "--check", env=env)).code == 0, 40), "it is not healthy")
        source = c.file("feed.treo", "import reo.lossy; feed(in, out) { lossy(in, out) }")
        finish(spawn("deploy", source, env=env)).check()
        hear(reader := start(c, command(c, "python", SERVICE), folder / "ca.pem", secured.admin))
        time.sleep(3)
        leader = c.index(call(0, "status", {"connector": "feed"})["connectors"][0]["fragments"][0]["server"])
        (revoked := folder / f"servers/s{leader + 1}/revoked.txt").write_text("crane-7\n")
        time.sleep(2 if control else 12)
        body = {"port": "feed/in", "client": "writer", "seq": 1, "value": "item"}
        put = background(lambda: call(c.others(leader)[0], "put", body))
        time.sleep(2)
        revoked.unlink()
        require(put.result().get("outcome") == "completed", put.result())
        time.sleep(4)
        call(leader, "put", body | {"seq": 2, "value": "later"})
        got = finish(reader, 20).check().out.strip()
    return got == '"item"', f"the put completed, and the reader's take got {got}"


run(case)
