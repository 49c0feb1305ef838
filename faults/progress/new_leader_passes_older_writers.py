"""Writers and router outputs are served longest-waiting first, also just after their partner's part has begun to run.

Two writers at sites a and b have waited for seconds at a merger, on servers that never fail. A younger one waits at c,
where the reader is. The server that leads there is killed or stopped, and a take comes at that moment. It must get the
oldest item. With `--control` the take comes 3 s later. With `--side router`, readers wait and a put comes.
With `--fault change` no server fails: the take waits too, and a change of the connector lets it flow.
"""

import time

from harness.cluster import Verdict, background, options, require, run, say
from harness.sites import Client, Sites, pins

MERGER = "(old, mid, young, hub, gate) { sync(old, hub) sync(mid, hub) sync(young, hub) %s }"
ROUTER = "(old, mid, young, hub, gate) { xrouter(hub, o[1..3]) sync(o[1], old) sync(o[2], mid) sync(o[3], young) %s }"
OPEN = "syncdrain(gate, gate)"
SHUT = "syncdrain(gate, hub)"
COPIES = 4


def case() -> Verdict:
    args = options(fault=("kill", "terminate", "change"), side=("merger", "router"), rtt=20, control=False)
    merger, change = args.side == "merger", args.fault == "change"
    with Sites("--rtt", f"a-b={args.rtt}ms,a-c={args.rtt}ms,b-c={args.rtt}ms") as cluster:
        names = [f"m{copy}" for copy in range(COPIES)]

        def deploy(name: str, gate: str) -> None:
            rules = pins(a="old", b="mid", c="young hub gate")
            body, parts = (MERGER, "") if merger else (ROUTER, "import reo.xrouter;")
            cluster.try_deploy(name, body % gate, "--yes", rules=rules, parts=parts).check()

        for deployed in [background(lambda n=name: deploy(n, SHUT if change else OPEN)) for name in names]:
            deployed.result()
        victim = cluster.leader("m0", "hub")
        require(victim not in (cluster.leader("m0", "old"), cluster.leader("m0", "mid")), "leaders are not at home")
        via = cluster.others(victim)[0]
        waiting = {}
        for port in ("old", "mid", "young"):
            for name in names:
                waiting[name, port] = cluster.ask(via, f"{name}/{port}", 1, 40, port if merger else None)
            time.sleep(2)
        if not change:
            cluster.fail(args.fault, victim)

        def serve(copy: int) -> list[str]:
            time.sleep(3 if args.control else copy * 0.05)
            name = names[copy]
            partner = Client(cluster, f"{name}/hub", "partner", via)
            answer = background(lambda: partner.take(20) if merger else partner.put("item", 20))
            if change:
                deploy(name, OPEN)
            answer.result().check()
            time.sleep(2)
            return [port for (own, port), request in waiting.items() if own == name and request.done()]

        served = [each.result() for each in [background(lambda c=copy: serve(c)) for copy in range(COPIES)]]
        say("served:", served)
    return served == [["old"]] * COPIES, f"{COPIES - served.count(['old'])} of {COPIES} steps passed the oldest request"


run(case)
