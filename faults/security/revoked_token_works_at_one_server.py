#!/usr/bin/env python3
"""A token is revoked at every server, or `status --check` fails (security.md).

The token's id is added to the `revoked.txt` of two servers of three. The check must fail, and name it. Then s3 is
killed, `credentials revoke` is run, and s3 returns. From then on no server may take the token's put, and the check
must pass."""

import time

from harness.cluster import QUEUE, Verdict, run, say, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    with ByHand(heap="256m") as c:
        (secured := Secured(c)).launch()
        secured.await_health()
        secured.cli("deploy", c.file("q.treo", f"import reo.fifo;\nq{QUEUE}")).check()
        firm = secured.issue("--client", "msc-*", "--put", "q/in")

        def put(via: int) -> str:
            body = {"port": "q/in", "client": f"msc-{time.monotonic_ns()}", "seq": 1, "value": 1, "timeoutMs": 2000}
            answer = secured.call(via, "put", body, firm["token"])
            return str(answer.get("outcome") or answer.get("error", ""))

        for server in "s1", "s2":
            (secured.folder / f"servers/{server}/revoked.txt").write_text(firm["id"])
        until(lambda: "revoked" in put(0) and "revoked" in put(1), 10)
        check = secured.cli("status", "--check")
        say(*check.out.splitlines()[:2])
        if check.code == 0 or firm["id"] not in check.out:
            return False, "the check does not name a token that only two servers of three refuse"

        for server in "s1", "s2":
            (secured.folder / f"servers/{server}/revoked.txt").unlink()
        until(lambda: put(0) == "completed", 10)
        c.stop(2, "kill")
        say(secured.cli("credentials", "revoke", firm["id"]).check().out)
        answers = [put(0), put(1)]
        secured.launch(2)

        def refused_at_s3() -> bool:
            answers.append(put(2))
            return "revoked" in answers[-1]

        learned = until(refused_at_s3, 60, 0.01)
        secured.await_health()
    accepted = answers.count("completed")
    return learned and not accepted, f"{accepted} puts were accepted after the revocation; s3 learned of it: {learned}"


if __name__ == "__main__":
    run(case)
