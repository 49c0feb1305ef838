#!/usr/bin/env python3
"""After a token's expiry, a `lossy` waits up to 10 s for the repeat of its saved requests (docs/security.md).

A reader has three HTTP takes saved at a `lossy` when its token expires. Three items are put, and wait. The reader
repeats its takes with the next token, each as soon as the one before has its answer. Each must get its item.
With `--control` the first token lasts. `--way together` sends the repeats at once, on three connections.
"""

import json
import time
from functools import partial

from harness.cluster import Json, Verdict, background, finish, options, require, run, spawn, until
from harness.secured import Secured
from harness.servers_by_hand import ByHand

SEQS = 1, 2, 3


def case() -> Verdict:
    args = options(way=("in-turn", "together"), control=False)
    with ByHand(heap="512m") as c:
        (secured := Secured(c, 1)).launch()
        folder, call, env = secured.folder, secured.call, secured.env

        def take(token: str, seq: int, millis: int) -> Json:
            return call(0, "take", {"port": "feed/out", "client": "reader", "seq": seq, "timeoutMs": millis}, token)

        def issue(lifetime: str) -> str:
            grants = "--client", "reader", "--take", "feed/out", "--dir", folder, "--lifetime", lifetime
            return finish(spawn("credentials", "token", *grants)).check().out.strip()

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
        puts = background(lambda: call(0, "put", body))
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
