"""Writers are served longest-waiting first, whatever their timeouts.

--way near: two writers and their reader are on one shard. One writer is patient; the other tries with a timeout of 0.
Elsewhere in the region, a broadcast goes to far subscribers. With --control, nobody puts to the broadcast.
--way far: a reader polls with a timeout of 0, and a patient writer is at another site. With --control, it is not.
"""

import random
import time

from harness.cluster import Verdict, background, now, options, require, run
from harness.sites import Client, Sites, pins

FILTER = 'filter<"value > 0">'
MERGER = "sync(old, out) sync(young, out)"
BROADCAST = f'filter<"value < 0">(in, out) lossy(in, p) {FILTER}(p, x) lossy(in, q) {FILTER}(q, y)'
HEAD_START = 0.15


def case() -> Verdict:
    args = options(way=("near", "far"), control=False)
    near = args.way == "near"
    with Sites("--rtt", "a-b=80ms,a-c=80ms") as cluster:
        if near:
            rules = pins(a="old young out in", b="p x", c="q y")
            cluster.deploy("c", f"(old, young, out, in, x, y) {{ {MERGER} {BROADCAST} }}", rules)
        else:
            rules = cluster.site_of(0) if args.control else pins(a="young out", b="old")
            cluster.deploy("c", f"(old, young, out) {{ {MERGER} }}", rules)
        end = now() + 25

        def work(port: str, name: int, timeout: float, rest: float) -> list[tuple[float, str]]:
            """When each completed operation was sent, and its step."""
            client, completed = Client(cluster, f"c/{port}", f"c{name}", cluster.leader("c", port)), []
            while (sent := now()) < end:
                # The patient writer outlasts the reader: a put that is about to expire cannot be served from afar.
                seconds = min(timeout, end - sent + (port == "old"))
                answer = client.take(seconds) if port in ("out", "x", "y") else client.put(1, seconds)
                if answer.ok or port == "old":
                    completed.append((sent, answer.body.get("step", "")))
                time.sleep(random.uniform(0, rest))
            return completed

        if near and not args.control:
            for name, port in enumerate(["in", "x", "y"] * 3):
                background(lambda port=port, name=name: work(port, name, 30, 0))
        old = background(lambda: work("old", 0, 30, 0))
        young = background(lambda: work("young", 0, 0 if near else 30, 0))
        places = {step: place for place, (_, step) in enumerate(work("out", 0, 30 if near else 0, 0.6))}
        require(len(places) > 10, "nothing flows")
        passed = sum(
            any(at < sent - HEAD_START and places.get(own, len(places)) > places[step] for at, own in old.result())
            for sent, step in young.result()
            if step in places
        )
        served = sum(step in places for _, step in old.result())
        return passed == 0, f"{len(places)} takes: {served} for the patient writer, {passed} for a put that passed it"


run(case)
