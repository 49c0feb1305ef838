#!/usr/bin/env python3
"""A firm needs only a token to use examples/release. With it, the firm can neither approve its own request, nor use
another's approval, cancel another's request or read another's replies and history."""

import json
import subprocess

from harness import services
from harness.cluster import Verdict, finish, require, run, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand

REQUEST = {"visit": "MSKU 7", "terminal": "north", "tonnes": 21}


def case() -> Verdict:
    with ByHand() as c:
        secured = Secured(c, 1)
        secured.launch()
        deploy = "deploy", "examples/release/release.treo", "--param", "deadline=4h", "--param", "lease=30s"
        history = "--history", "1d", "--history-key", "visit"
        require(until(lambda: secured.cli(*deploy, *history).code == 0, 90), "the server did not start")
        grants = "--put", "release/ask", "--put", "release/cancel", "--take", "release/reply"
        acme, brill = (secured.issue("--client", f"{firm}-*", *grants)["token"] for firm in ("acme", "brill"))

        def start(token: str, program: str, *args: str) -> subprocess.Popen[str]:
            words = [services.python(), f"examples/release/{program}", *args]
            env, pipe = secured.env | {"TIDELOCK_TOKEN": token}, subprocess.PIPE
            c._children.append(child := subprocess.Popen(words, env=env, text=True, stdout=pipe, stderr=pipe))
            return child

        def put(token: str, port: str, client: str, value: object) -> bool:
            body = {"port": f"release/{port}", "client": client, "seq": 1, "value": value}
            return secured.call(0, "put", body, token).get("outcome") == "completed"

        def seen_by(token: str) -> list[str]:
            steps = secured.call(0, "history", {"connector": "release", "key": "MSKU 7"}, token).get("steps", [])
            return [f"{done['client']} {done['port']}" for step in steps for done in step["operations"]]

        for kind in "berth", "crane", "truck":
            require(put(secured.admin, kind, "yard", {"id": kind, "terminal": "north", "tonnes": 30}), "no resource")
        acme_call = start(acme, "firm.py", "acme-1", json.dumps(REQUEST))
        brill_call = start(brill, "firm.py", "brill-1", json.dumps(REQUEST))
        require(until(lambda: len(seen_by(secured.admin)) == 2, 60), "the firms did not ask")
        require(put(secured.admin, "customs", "customs", {"firm": "acme-1", "visit": "MSKU 7"}), "no approval")
        foreign_take = {"port": "release/reply", "client": "acme-1", "seq": 1, "timeoutMs": 100}
        checks = {
            "no own approval": not put(brill, "customs", "brill-1", {"firm": "brill-1", "visit": "MSKU 7"}),
            "no foreign cancel": not put(brill, "cancel", "acme-1", {"visit": "MSKU 7"}),
            "no foreign take": "outcome" not in secured.call(0, "take", foreign_take, brill),
            "own cancel": put(brill, "cancel", "brill-1", {"visit": "MSKU 7"}),
            "brill's reply": finish(brill_call, 60).out.startswith("cancelled"),
        }
        start(secured.admin, "mover.py")
        checks["acme's reply"] = finish(acme_call, 60).out.startswith("released")
        checks["own history"] = seen_by(acme) == ["acme-1 release/ask", "acme-1 release/reply"]
    return all(checks.values()), f"wrong: {[name for name, right in checks.items() if not right]}"


if __name__ == "__main__":
    run(case)
