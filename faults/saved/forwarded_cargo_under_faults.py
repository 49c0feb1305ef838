#!/usr/bin/env python3
"""While participants forward a busy coordinator's cargo to its followers, no fault loses or changes an item.

First each participant's link to a follower breaks. Then a follower is paused, a participant is killed, and the
coordinator is killed, so that a log which was put together from forwarded cargo takes over."""

import json
import time

from harness.cluster import Broken, Verdict, finish, options, require, run, say, until
from harness.sites import Sites, pins

BODY = "(in, near, b, c) { sync(in, near) sync(in, b) sync(in, c) }"
RULES = pins(a="in near", b="b", c="c")
LOAD = """deploy: [{name: NAME, connector: NAME.treo, placement: RULES}]
load:
  - {put: NAME/in, share: 1, bytes: [100, 4000, 20000]}
""" + "".join(f"  - {{take: NAME/{port}}}\n" for port in ("near", "b", "c"))


def deploy_apart(c: Sites) -> tuple[str, int, dict[str, int], dict[str, int]]:
    """Deploys until a connector's coordinator has no participant's leader for a follower. Gives those two by site."""
    for name in (f"cast{number}" for number in range(12)):
        c.deploy(name, BODY, RULES)
        shard = c.fragment(name, "in")["shard"]
        copies = next(each["copies"] for each in c.call("status").check().body["shards"] if each["id"] == shard)
        followers = {c.servers[c.index(copy)].site: c.index(copy) for copy in copies}
        forwarders = {site: c.leader(name, site) for site in "bc"}
        if set(forwarders.values()).isdisjoint(followers.values()):
            return name, c.leader(name, "in"), followers, forwarders
    raise Broken("every participant is a follower")


def case() -> Verdict:
    args = options(rate=1200)
    with Sites("--rtt", "a-b=4ms,a-c=10ms,b-c=12ms", size=9, heap="512m") as c:
        c.cli("balancer", "off").check()
        c.await_health()
        name, hub, followers, forwarders = deploy_apart(c)

        def await_forwarding() -> None:
            before = [c.metric("forwarded_bytes", server) for server in forwarders.values()]
            each = list(zip(forwarders.values(), before, strict=True))
            require(until(lambda: all(c.metric("forwarded_bytes", s) > old for s, old in each), 30), "none forwards")

        rules = ", ".join(line.removeprefix("- ") for line in RULES.splitlines())
        load = c.file("load.yaml", LOAD.replace("NAME", name).replace("RULES", f"[{rules}]"))
        bench = c.start("bench", load, "--rate", args.rate, "--warmup", "2s", "--duration", "35s")
        await_forwarding()
        for site in "bc":
            c.partition(c.servers[forwarders[site]].id, c.servers[followers[site]].id)
        time.sleep(2)
        c.heal()
        misses = [c.metric("missed_cargoes", followers[site]) for site in "bc"]
        await_forwarding()
        c.interrupt("pause", followers["b"], 1)
        await_forwarding()
        c.interrupt("kill", forwarders["c"], 0.5)
        say(f"{c.metric('spared_bytes', hub) / 1e6:.0f} MB spared; misses: {misses}")
        c.interrupt("kill", hub, 0.5)
        report = json.loads(finish(bench).out.splitlines()[-1])
        report.pop("entries")
        require(all(misses), "no cargo was lost")
        c.explain_deaths()
        clean = report["drained"] and not any(map(report.get, ("violations", "undecided", "errors")))
        return clean and not c.dead(), str(report)


run(case)
