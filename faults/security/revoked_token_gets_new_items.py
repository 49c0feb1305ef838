#!/usr/bin/env python3
"""A revocation "takes effect within a second" (docs/security.md). A reader's batch of takes waits over HTTP, its
token is revoked, and 5 s later items are put. The reader must get none of them. With `--control` it asks only
after the revocation."""

import json
import ssl
import time
from http.client import HTTPException, HTTPSConnection
from typing import Any

from harness.cluster import Result, Verdict, background, finish, options, require, run, spawn, until
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    control = options(control=False).control
    with ByHand(heap="512m") as cluster:
        folder = cluster.root / "credentials"
        finish(spawn("credentials", "init", "s1=127.0.0.1", "--dir", folder)).check()
        cluster.launch(0, [], "--credentials", folder / "servers/s1")
        env = {
            "TIDELOCK_CLUSTER": cluster.servers[0].address,
            "TIDELOCK_CA": str(folder / "ca.pem"),
            "TIDELOCK_TOKEN": (folder / "admin.token").read_text().strip(),
        }

        def cli(*words: object, **how: Any) -> Result:
            return finish(spawn(*words, env=env, **how))

        require(until(lambda: cli("deploy", "examples/queue.treo").code == 0, 60), "the server did not start")
        grants = "--client", "billing", "--take", "queue/out"
        token = json.loads(cli("credentials", "token", *grants, "--dir", folder, "--json").check().out)

        def take() -> str:
            context = ssl.create_default_context(cafile=folder / "ca.pem")
            link = HTTPSConnection("127.0.0.1", cluster.port + 1, context=context, timeout=60)
            body = {"port": "queue/out", "client": "billing", "seq": 1, "count": 50, "timeoutMs": 30_000}
            link.request("POST", "/v1/take", json.dumps(body), {"Authorization": f"Bearer {token['token']}"})
            try:
                return link.getresponse().read().decode()
            except (ConnectionError, HTTPException):
                return ""

        answer = None if control else background(take)
        time.sleep(1)
        (folder / "servers/s1/revoked.txt").write_text(token["id"] + "\n")
        time.sleep(5)
        answer = answer or background(take)
        with open(cluster.file("lines", '"later"\n' * 50)) as lines:
            cli("put", "queue/in", stdin=lines).check()
        got = answer.result(60).count('"later"')
        return not got, f"the revoked token got {got} of 50 items that were put over 5 s after its revocation"


run(case)
