#!/usr/bin/env python3
"""A part whose server is paused runs again within 2 s, also if its region has fragments at far sites.

Site a has a writer and a reader that need nobody else. A broadcast that nobody uses ties them to readers at b and c.
Three such connectors have the broadcast at different sites. With `--control` they have no broadcast.
It is a race, which shows in about one run of three.
"""

import time

from harness.cluster import Verdict, background, now, options, require, run, say
from harness.sites import Sites, pins


def case() -> Verdict:
    args = options(rtt=240, fault=("pause", "cut", "kill"), control=False)
    tie = "" if args.control else "sync(all, oa) sync(all, ob) sync(all, oc)"
    body = f"(ia, ib, ic, oa, ob, oc{', all' if tie else ''}) {{ sync(ia, oa) sync(ib, ob) sync(ic, oc) {tie} }}"
    with Sites("--rtt", f"a-b={args.rtt}ms,a-c={args.rtt}ms,b-c={args.rtt}ms") as cluster:
        for hub in "abc":
            nodes = {site: f"i{site} o{site}" + " all" * (site == hub and not args.control) for site in "abc"}
            cluster.deploy(hub, body, pins(**nodes))
        served: dict[str, list[float]] = {hub: [] for hub in "abc"}
        end = now() + 13

        def work(hub: str, port: str) -> None:
            seq = 1
            while now() < end:
                if port == "ia":
                    answer = cluster.put(f"{hub}/ia", "c", seq, seq, 1, done=seq - 1, timeoutMs=5000)
                    served[hub] += [answer.at] * answer.ok
                else:
                    answer = cluster.take(f"{hub}/oa", "c", seq, 1, done=seq - 1, timeoutMs=5000)
                seq += answer.status in (200, 409)

        loops = [background(lambda h=hub, p=port: work(h, p)) for hub in "abc" for port in ("ia", "oa")]
        time.sleep(8)
        require(all(served.values()), "nothing flows")
        cluster.fail(args.fault, 0)
        failed = now()
        for loop in loops:
            loop.result()
        waits = [min([at for at in served[hub] if at > failed + 0.4], default=end) - failed for hub in "abc"]
        say("first steps after", ", ".join(f"{wait:.2f} s" for wait in waits))
        return max(waits) < 2, f"the last part ran again after {max(waits):.2f} s"


run(case)
