#!/usr/bin/env python3
"""While a connector is changed again and again, a `lossy` spares each take that has had a few commits' time.

Three readers take at random moments, and a put comes every 50 ms. Each change places the ports at random sites.
`verify` holds the `lossy` to each take from `--bound` ms after it was sent. There is no fault.
"""

import json
import random
import time

from harness.cluster import Json, Verdict, background, now, options, run, say
from harness.sites import Sites

READERS = "x", "y", "z"
BODY = "(in, x, y, z) { lossy(in, x) lossy(in, y) lossy(in, z) }"
WORKLOAD = "deploy: [{name: feed, connector: feed.treo}]\nload: [{put: feed/in, share: 1}, {take: feed/x}]\n"


def case() -> Verdict:
    args = options(seed=1, changes=12, bound=300, rtt=20)
    dice, history = random.Random(args.seed), list[Json]()
    with Sites("--rtt", ",".join(f"{pair}={args.rtt}ms" for pair in ("a-b", "a-c", "b-c"))) as c:

        def deploy() -> float:
            rules = [{"nodes": node, "site": dice.choice("abc")} for node in ("in", *READERS)]
            began = now()
            c.try_deploy("feed", BODY, "--yes", rules=json.dumps(rules)).check()
            return now() - began

        def ask(port: str, number: int) -> None:
            op, sent = "put" if port == "in" else "take", time.monotonic_ns()
            call: Json = {"op": op, "port": f"feed/{port}", "client": f"feed/{port}{number}", "seq": 1, "sentNs": sent}
            value = number if op == "put" else None
            answer = c.ask(number % 3, f"feed/{port}", 1, 30, value, str(number)).result().check()
            history.append({"value": value} | call | answer.body | {"answeredNs": time.monotonic_ns()})

        def read(port: str) -> None:
            pauses, number = random.Random(f"{args.seed}{port}"), 0
            while not changes.done():
                ask(port, number := number + 1)
                time.sleep(pauses.uniform(0, 0.6))

        deploy()
        c.await_health()
        changes = background(lambda: [deploy() for _ in range(args.changes)])
        work = [background(lambda port=port: read(port)) for port in READERS]
        while not all(reader.done() for reader in work[: len(READERS)]):
            work.append(background(lambda number=len(work): ask("in", number)))
            time.sleep(0.05)
        for job in work:
            job.result()
        say("the deploy commands took", " ".join(f"{seconds:.1f}" for seconds in changes.result()), "s")
        files = c.file("workload.yaml", WORKLOAD), c.file("history.jsonl", "\n".join(map(json.dumps, history)))
        verdict = c.cli("verify", *files, "--fresh", f"--arrival-bound={args.bound}ms")
    return verdict.code == 0, f"{len(history)} operations: {verdict.text.strip()[-300:]}"


run(case)
