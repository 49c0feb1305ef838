#!/usr/bin/env python3
"""A saved request outlives every failover, and ends only with its own token (docs/promises.md, Waiting).

A reader changes its token: its stream's take waits at a `lossy`, and a new stream repeats it with the next token. The
old stream is closed, and the old token revoked. Then the leader is killed, and an item is put. The take must get it.
With `--control` the old token stays good. With `--way latter` the second token is revoked instead, after the kill, and
the take must get nothing.
"""

import json
import time

import grpc  # type: ignore[import]

from harness.cluster import Json, Verdict, finish, options, require, run, spawn, until
from harness.port_stream import Stream, takes
from harness.secured import Secured
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    args = options(way=("former", "latter"), control=False)
    with ByHand(heap="512m") as c:
        (secured := Secured(c)).launch()
        folder, call, env = secured.folder, secured.call, secured.env
        source = c.file("feed.treo", "import reo.lossy; feed(in, out) { lossy(in, out) }")
        require(until(lambda: finish(spawn("deploy", source, env=env)).code == 0, 90), "the cluster did not start")
        require(until(lambda: finish(spawn("status", "--check", env=env)).code == 0, 90), "it is not healthy")
        grants = "--client", "reader", "--take", "feed/out", "--dir", folder, "--json"
        former, latter = (json.loads(finish(spawn("credentials", "token", *grants)).check().out) for _ in range(2))
        leader = c.index(call(0, "status", {"connector": "feed"})["connectors"][0]["fragments"][0]["server"])

        def ask(token: Json) -> Stream:
            secrets = grpc.composite_channel_credentials(
                grpc.ssl_channel_credentials((folder / "ca.pem").read_bytes()),
                grpc.access_token_call_credentials(token["token"]),
            )
            channel = grpc.secure_channel(c.servers[leader].address, secrets, [("grpc.enable_http_proxy", 0)])
            stream = Stream(channel, "feed/out", "reader")
            stream.send(takes(1, 1))
            time.sleep(2)
            require(stream.opened.is_set() and not stream.ended, f"the stream is not open: {stream.ended}")
            return stream

        def revoke(token: Json) -> None:
            for server in c.servers:
                (folder / "servers" / server.id / "revoked.txt").write_text(token["id"] + "\n")
            time.sleep(2)

        first, second = ask(former), ask(latter)
        first.close()
        if args.way == "former" and not args.control:
            revoke(former)
        time.sleep(1)
        require(not second.ended and not second.outcomes, "the repeat does not wait")
        c.stop(leader, "kill")
        if ended := args.way == "latter" and not args.control:
            revoke(latter)
        via = c.others(leader)[0]
        put = call(via, "put", {"port": "feed/in", "client": "writer", "seq": 1, "value": "item"})
        require(put.get("outcome") == "completed", put)
        taken = call(via, "take", {"port": "feed/out", "client": "reader", "seq": 1, "timeoutMs": 1000})
    return ("value" in taken) != ended, f"the put completed, and the take got {taken}"


run(case)
