"""`trace` shows a take in a step if, and only if, a reader got the item in that step (docs/api.md: "saved steps").

Two subscribers, each behind a lossy and a filter, poll from sites 40 ms from the writer. Each traced step is compared
with what the readers were told. --shape plain leaves the filters out. With --control, all runs at one site.
"""

import json
import random
import time
from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness.cluster import Json, Verdict, background, now, options, require, run, say
from harness.sites import Client, Sites, pins

FILTER = 'filter<"value > 0">'
SHAPES = {
    "filter": f"(in, x, y) {{ lossy(in, p) {FILTER}(p, x) lossy(in, q) {FILTER}(q, y) }}",
    "plain": "(in, x, y) { lossy(in, x) lossy(in, y) }",
}


def case() -> Verdict:
    args = options(shape=tuple(SHAPES), control=False)
    with Sites("--rtt", "a-b=40ms,a-c=40ms") as cluster:
        rules = cluster.site_of(0) if args.control else pins(a="in", b="x", c="y")
        cluster.deploy("c", SHAPES[args.shape], rules)
        home = cluster.leader("c", "in")
        link = HTTPConnection(urlsplit(cluster.servers[home].http).netloc)
        link.request("POST", "/v1/trace", json.dumps({"connector": "c"}))
        stream = link.getresponse()
        require(stream.status == 200, stream.status)
        steps: list[Json] = []
        background(lambda: steps.extend(json.loads(line) for line in stream if line.strip()))
        time.sleep(1)
        end = now() + 15
        told: set[tuple[str, str]] = set()

        def read(port: str) -> None:
            reader = Client(cluster, f"c/{port}", "reader", cluster.leader("c", port))
            while now() < end:
                if (answer := reader.take(0.05)).ok:
                    told.add((answer.body["step"], port))
                time.sleep(random.uniform(0, 0.3))

        readers = [background(lambda port=port: read(port)) for port in "xy"]
        writer, item = Client(cluster, "c/in", "writer", home), 0
        while now() < end:
            writer.put(item := item + 1, 3)
        for reader in readers:
            reader.result()
        time.sleep(2)
        require(steps and not any(step["skipped"] for step in steps), "the trace is not whole")
        shown = {(step["step"], use["name"]) for step in steps for use in step["uses"] if use["name"] in "xy"}
        for step in [step for step in steps if any((step["step"], port) in shown - told for port in "xy")][:1]:
            say("for example:", json.dumps(step))
        figure = f"{len(shown - told)} takes shown that nobody got, {len(told - shown)} got and not shown"
        return shown == told, f"{len(steps)} steps, {len(told)} takes: {figure}"


run(case)
