#!/usr/bin/env python3
"""A put that has fired is never answered 401, which says that nothing fired and that its seq is unused.

A put waits at a high input, through a server that forwards it. That server stands still for a few seconds.
Meanwhile a take gets the item, and the put's token is revoked. The server then goes on, and must answer `completed`
or `unknown`. With --control the token is not revoked.
"""

import json
import signal
import ssl
import time
from http.client import HTTPSConnection

from harness.cluster import Json, Verdict, background, options, require, run, say, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    chosen = options(control=False, rounds=8, pause=3.0)
    with ByHand(heap="256m") as c:
        (secured := Secured(c)).launch()
        secured.await_health()
        source = c.file("p.treo", "import reo.prioritymerger; p(hi, lo, out) { prioritymerger(hi, lo, out) }")
        secured.cli("deploy", source).check()
        secured.cli("balancer", "off").check()
        context = ssl.create_default_context(cafile=secured.folder / "ca.pem")

        def put(via: int, body: Json, token: str) -> tuple[int, str]:
            link = HTTPSConnection("127.0.0.1", c.port + 3 * via + 1, context=context, timeout=90)
            link.request("POST", "/v1/put", json.dumps(body), {"Authorization": f"Bearer {token}"})
            reply = link.getresponse()
            return reply.status, reply.read().decode()

        wrong = []
        for turn in range(chosen.rounds):
            secured.await_health()
            leader = c.index(secured.call(0, "status", {"connector": "p"})["connectors"][0]["fragments"][0]["server"])
            via = (leader + 1 + turn % 2) % 3
            firm = secured.issue("--client", "crane-*", "--put", "p/hi")
            name = {"port": "p/hi", "client": f"crane-{turn}"}
            body = name | {"seq": 1, "value": turn, "timeoutMs": 60_000}
            answer = background(lambda: put(via, body, firm["token"]))
            saved = until(lambda: secured.call(leader, "resume", name | {"peek": True}).get("savedThrough") == 1, 20)
            require(saved, "the put got no receipt")
            c.fail("pause", via)
            time.sleep(chosen.pause)
            taken = secured.call(leader, "take", {"port": "p/out", "client": "r", "seq": turn + 1, "timeoutMs": 9000})
            require(taken.get("value") == turn, taken)
            if not chosen.control:
                require("refusing" in secured.call(leader, "revoke", {"jti": firm["id"]}), "it was not revoked")
            c._signal(via, signal.SIGCONT)
            status, text = answer.result()
            say(f"round {turn}: the reader has the item, and its put is answered {status} {text.strip()}")
            if status not in (200, 503):
                wrong.append(status)
    return not wrong, f"{len(wrong)} of {chosen.rounds} puts that had fired were answered as if they had not: {wrong}"


if __name__ == "__main__":
    run(case)
