#!/usr/bin/env python3
"""A revoked token stays refused after `restore` (docs/security.md).

--way later: the token is revoked after the backup, and the backup goes into a new cluster with the same authority.
--way first: the operator revokes it in the new cluster too, before the restore. That cluster must keep it for good.
With --control the token is revoked before the backup.
"""

import shutil
import time

from harness.cluster import QUEUE, Verdict, options, require, run, say
from harness.secured import Secured
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    chosen = options(way=("later", "first"), control=False)
    with ByHand(heap="256m") as c:
        (secured := Secured(c, 1)).launch()
        secured.await_health()
        secured.cli("deploy", c.file("q.treo", f"import reo.fifo;\nq{QUEUE}")).check()
        firm = secured.issue("--client", "msc-*", "--put", "q/in")

        def put() -> str:
            body = {"port": "q/in", "client": f"msc-{time.monotonic_ns()}", "seq": 1, "value": 1, "timeoutMs": 2000}
            answer = secured.call(0, "put", body, firm["token"])
            return str(answer.get("outcome") or answer.get("error", ""))

        steps = [("backup", c.root / "backup"), ("credentials", "revoke", firm["id"])]
        for step in reversed(steps) if chosen.control else steps:
            secured.cli(*step).check()
        require("revoked" in put(), "the token was not revoked")
        c.stop(0, "kill")
        shutil.rmtree(c.servers[0].data)
        secured.launch()
        secured.await_health()
        if chosen.way == "first":
            secured.cli("credentials", "revoke", firm["id"]).check()
        restore = secured.cli("restore", c.root / "backup").check()
        say(restore.text)
        secured.await_health()
        answer = put()
    return "revoked" in answer, f"the revoked token's put: {answer}"


if __name__ == "__main__":
    run(case)
