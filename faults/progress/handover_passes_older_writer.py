#!/usr/bin/env python3
"""Writers are served longest-waiting first, also while their shard is handed over (docs/promises.md, 5).

Writers wait at the two inputs of a merger. A reader takes their items one by one, and meanwhile the leader of the
first input is demoted. With --way far, that input is at another site than the rest. With --control nobody is demoted.
"""

import sys
import time

from harness.cluster import Cluster, Verdict, background, options, require, run, until

sys.path.insert(0, "clients/python/src")
import tidelock  # type: ignore[import]  # noqa: E402

WRITERS = range(120)


def case() -> Verdict:
    args = options(way=("near", "far"), control=False)
    with Cluster(heap="512m") as c, tidelock.connect(",".join(server.address for server in c.servers)) as link:
        c.await_health()
        rules = '[{nodes: "a", site: b}, {nodes: "*", site: a}]' if args.way == "far" else c.site_of(0)
        c.deploy("m", "(a, b, out) { sync(a, out) sync(b, out) }", rules)
        leader, shard = c.servers[c.leader("m", "a")], c.fragment("m", "a")["shard"]
        writers = [link.writer(f"m/{'ab'[number % 2]}", f"w{number}") for number in WRITERS]
        for number, writer in enumerate(reversed(writers)):
            writer.submit(number)
            time.sleep(0.1)
        if not args.control:
            background(lambda: c.call("demote", {"server": leader.id}))
            require(until(lambda: f"Giving shard {shard} to" in leader.log.read_text(), 20, 0.01), "no handover began")
        got = []
        for number in WRITERS:
            got.append(c.take("m/out", "taker", number + 1, 2).check().value)
            time.sleep(0.02)
        require(args.control or c.fragment("m", "a")["server"] != leader.id, "the leader stayed")
        late = sum(c.metric("overdue_rounds", server) for server in range(c.size))
    passed = [number for turn, number in enumerate(got) if number > min(got[turn:])]
    return not passed, f"puts that passed an older one: {passed}; rounds whose vote was late: {late:.0f}"


run(case)
