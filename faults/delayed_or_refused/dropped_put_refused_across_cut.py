#!/usr/bin/env python3
"""A filter drops an item that fails its test even if nobody reads, so such a put needs no partner and never times out.

Nobody reads. A batch has an item that passes the filter, and then one that does not. The first is refused for its
timeout, and the second must not be, wherever the nodes run. With --control the connectors lie whole on one shard.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say
from harness.sites import pins

ARGS = options(control=False)
FILTER = 'filter<"value.keep">'
SHAPES = {
    "plain": (f"(in, out) {{ {FILTER}(in, out) }}", pins(a="in", b="out")),
    "far": (f"(in, out) {{ sync(in, m) {FILTER}(m, out) }}", pins(a="in", b="m out")),
    "merged": (f"(in, more, out) {{ sync(in, m) sync(more, m) {FILTER}(m, out) }}", pins(a="in", b="more m", c="out")),
}


def case() -> Verdict:
    wrong = tried = 0
    with Cluster(heap="512m") as cluster:
        for name, (body, rules) in SHAPES.items():
            cluster.deploy(name, body, "" if ARGS.control else rules)
            cluster.put(f"{name}/in", "first", 1, {"keep": False}, timeoutMs=10_000).check()
            seen = []
            for attempt in range(5):
                batch = {"port": f"{name}/in", "client": f"w{attempt}", "seq": 1, "timeoutMs": 500}
                answer = cluster.call("put", batch | {"values": [{"keep": True}, {"keep": False}]})
                require(answer.status in (207, 503), answer)
                seen += [entry["outcome"] for entry in answer.body.get("outcomes", [])[1:]]
            say(name, seen)
            wrong, tried = wrong + seen.count("refused"), tried + len(seen)
    require(tried, "no batch had an answer")
    return not wrong, f"{wrong} of {tried} puts that the filter drops were refused for their timeout"


run(case)
