#!/usr/bin/env python3
"""A revocation outlives `adopt` and `recover`, also if the command is killed while it works (docs/security.md).

A token is revoked after the folders were copied, or, with --way recover, while s3 is down. The cluster then goes on
from those copies, or from s3. The command is killed as soon as a server has begun.
"""

import time

from harness.backups import SEEDS, copy
from harness.cluster import QUEUE, Verdict, options, require, run, spawn, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand

ADOPTS = options(way=("adopt", "recover")).way == "adopt"


def case() -> Verdict:
    with ByHand(heap="256m") as c:
        (secured := Secured(c)).launch()
        secured.await_health()
        secured.cli("deploy", c.file("q.treo", f"import reo.fifo;\nq{QUEUE}")).check()
        firm = secured.issue("--client", "msc-*", "--put", "q/in")
        for server in SEEDS if ADOPTS else [2]:
            c.stop(server)
        if ADOPTS:
            copy(c.dir, c.root / "backup")
            secured.launch()
            secured.await_health()
        secured.cli("credentials", "revoke", firm["id"]).check()
        for server in SEEDS if ADOPTS else [0, 1]:
            c.stop(server, "kill")
        if ADOPTS:
            copy(c.root / "backup", c.dir)
        secured.launch(*SEEDS if ADOPTS else [2])
        secured.env["TIDELOCK_CLUSTER"] = c.servers[2].address
        words = ["adopt"] if ADOPTS else ["recover", "--all"]
        require(until(lambda: f"`{' '.join(words)}`" in secured.cli("status").out, 60), "status did not ask for it")

        command = spawn(*words, "--yes", env=secured.env)
        begun = "Adopting the folders" if ADOPTS else "Recovering the catalog"
        while command.poll() is None and begun not in c.servers[2].log.read_text():
            time.sleep(0.002)
        command.kill()
        require(command.wait() < 0, "the command ended by itself")

        def put(token: str) -> str:
            body = {"port": "q/in", "client": f"msc-{time.monotonic_ns()}", "seq": 1, "value": 1, "timeoutMs": 1000}
            answer = secured.call(2, "put", body, token)
            return str(answer.get("outcome") or answer.get("error", ""))

        require(until(lambda: put(secured.admin) == "completed", 60), "the cluster did not go on")
        answers = [put(firm["token"])]
        if ADOPTS:
            time.sleep(3)
            c.stop(2)
            secured.launch(2)
            require(until(lambda: put(secured.admin) == "completed", 60), "s3 did not come back")
            answers.append(put(firm["token"]))
    return all("revoked" in answer for answer in answers), f"the revoked token's puts: {answers}"


if __name__ == "__main__":
    run(case)
