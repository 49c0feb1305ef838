#!/usr/bin/env python3
"""Clients reach no server at its advertised address. They have one forwarded port, or with `--way balancer` a load
balancer before all three. The advertised addresses refuse them, or with `--hidden silent` never answer.

The commands work, and so does a load during which a server that leads is killed, or paused with `--fault pause`. No put
waits over 3 s, `bench` finds no violation, and no server is called slow."""

import json
import socket
from contextlib import ExitStack

from harness.cluster import Verdict, options, require, run, say, until
from harness.hidden_servers import ADVERTISED, Hidden


def case() -> Verdict:
    args = options(way=("port", "balancer"), hidden=("refusing", "silent"), fault=("kill", "pause"))
    with Hidden() as c, ExitStack() as deaf:
        for server in range(3) if args.hidden == "silent" else ():
            deaf.enter_context(socket.create_server((ADVERTISED, c.port + 3 * server)))
        behind = [2] if args.way == "port" else [2, 0, 1]
        through = "--cluster", c.forward(behind)
        queue = c.queue_on(1)
        put, take = c.cli("put", f"{queue}/in", 7, *through), c.cli("take", f"{queue}/out", *through)
        if put.code or take.code or take.out.strip() != "7":
            return False, f"the commands said: {put.text} {take.text}"
        with open(c.root / "progress", "w") as progress:
            load = "examples/hard/handoff.yaml", "--rate", 500, "--warmup", "10s", "--duration", "15s"
            bench = c.start("bench", *load, *through, stderr=progress)
        require(until(lambda: "measure" in (c.root / "progress").read_text(), 90), "the warm-up did not end")
        say("streams relayed so far:", [c.metric("relays_total", server) for server in range(3)])
        c.fail(args.fault, 1)
        behind[:] = [server for server in behind if server != 1]
        report = json.loads(bench.communicate(timeout=90)[0])
        slow = sum(server.log.read_text().count("is slow") for server in c.servers)
    wrong = {key: report[key] for key in ("violations", "unknown", "unanswered")}
    figure = f"p50 {report['p50Ms']:.0f} ms, longest {report['maxMs']:.0f} ms, {wrong}, {slow} called slow"
    return report["maxMs"] <= 3000 and not any(wrong.values()) and not slow, figure


if __name__ == "__main__":
    run(case)
