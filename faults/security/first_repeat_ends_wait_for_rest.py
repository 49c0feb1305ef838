#!/usr/bin/env python3
"""After a token's expiry, a `lossy` waits up to 10 s for the repeat of its saved requests (docs/security.md).

A reader has three HTTP takes saved at a `lossy` when its token expires. Three items are put, and wait. The reader
repeats its takes with the next token, each as soon as the one before has its answer. Each must get its item.
With `--control` the first token lasts. `--way together` sends the repeats at once, on three connections.
"""

import json
import ssl
import time
from functools import partial
from http.client import HTTPSConnection

from harness.cluster import Json, Verdict, background, finish, options, require, run, spawn, until
from harness.servers_by_hand import ByHand

SEQS = 1, 2, 3


def case() -> Verdict:
    args = options(way=("in-turn", "together"), control=False)
    with ByHand(heap="512m") as c:
        folder = c.root / "credentials"
        finish(spawn("credentials", "init", "s1=127.0.0.1", "--dir", folder)).check()
        c.launch(0, [], "--credentials", folder / "servers/s1")
        admin = (folder / "admin.token").read_text().strip()
        context = ssl.create_default_context(cafile=folder / "ca.pem")

        def call(token: str, method: str, body: Json) -> Json:
            link = HTTPSConnection("127.0.0.1", c.port + 1, context=context, timeout=60)
            link.request("POST", f"/v1/{method}", json.dumps(body), {"Authorization": f"Bearer {token}"})
            return dict(json.load(link.getresponse()))

        def take(token: str, seq: int, millis: int) -> Json:
            return call(token, "take", {"port": "feed/out", "client": "reader", "seq": seq, "timeoutMs": millis})

        def issue(lifetime: str) -> str:
            grants = "--client", "reader", "--take", "feed/out", "--dir", folder, "--lifetime", lifetime
            return finish(spawn("credentials", "token", *grants)).check().out.strip()

        env = {"TIDELOCK_CLUSTER": c.servers[0].address, "TIDELOCK_CA": str(folder / "ca.pem"), "TIDELOCK_TOKEN": admin}
        source = c.file("feed.treo", "import reo.lossy; feed(in, out) { lossy(in, out) }")
        require(until(lambda: finish(spawn("deploy", source, env=env)).code == 0, 60), "the server did not start")
        latter, former = issue("1h"), issue("1h" if args.control else "5s")
        takes = [background(partial(take, former, seq, 50_000)) for seq in SEQS]
        time.sleep(1.5)
        require(not any(each.done() for each in takes), "the takes do not wait")
        if not args.control:
            require(all(each.result().get("outcome") == "unknown" for each in takes), "the takes did not end")
            time.sleep(0.5)
        body = {"port": "feed/in", "client": "writer", "seq": 1, "values": SEQS}
        puts = background(lambda: call(admin, "put", body))
        time.sleep(1)
        require(args.control or not puts.done(), "the lossy did not wait at all")
        if args.way == "together":
            answers = [each.result() for each in [background(partial(take, latter, seq, 2000)) for seq in SEQS]]
        else:
            answers = [take(latter, seq, 2000) for seq in SEQS]
        got = [answer.get("value", answer.get("outcome")) for answer in answers]
        completed = json.dumps(puts.result()).count('"completed"')
    return got == list(SEQS), f"{completed} puts completed, and the repeated takes got {got}"


run(case)
