#!/usr/bin/env python3
"""A revocation is kept for good, also through `recover` (docs/security.md).

s3 is down while a token is revoked. s1 and s2 are then lost, and `recover --all` goes on from s3.
With --control s3 is up during the revocation.
"""

import time

from harness.cluster import QUEUE, Verdict, options, require, run, say, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    control = options(control=False).control
    with ByHand(heap="256m") as c:
        (secured := Secured(c)).launch()
        secured.await_health()
        secured.cli("deploy", c.file("q.treo", f"import reo.fifo;\nq{QUEUE}")).check()
        firm = secured.issue("--client", "msc-*", "--put", "q/in")

        def put(via: int) -> str:
            body = {"port": "q/in", "client": f"msc-{time.monotonic_ns()}", "seq": 1, "value": 1, "timeoutMs": 9000}
            answer = secured.call(via, "put", body, firm["token"])
            return str(answer.get("outcome") or answer.get("error", ""))

        require(put(0) == "completed", "the token did not work")
        if not control:
            c.stop(2)
        say(secured.cli("credentials", "revoke", firm["id"]).check().text)
        require("revoked" in put(0), "the token was not revoked")
        for server in c.others(2) + [2] * control:
            c.stop(server, "kill")
        secured.launch(2)
        secured.env["TIDELOCK_CLUSTER"] = c.servers[2].address
        require(until(lambda: "shards" in secured.call(2, "status", {}), 60), "s3 did not start")
        recovery = secured.cli("recover", "--all", "--yes").check().text
        say(recovery)
        answer = put(2)
    return "revoked" in answer, f"the revoked token's put: {answer}"


if __name__ == "__main__":
    run(case)
