#!/usr/bin/env python3
"""Writers are served longest-waiting first, and a wrong time of day leaves that "unaffected" (docs/promises.md).

Two writers share a high input, so their puts are saved. The one at site b has waited 5 s longer than the one at c.
Then c's server restarts with its clock a minute ahead, and leads again. A take must get the older item.
With `--way all` one more writer comes to c, and then every server restarts with its clock ten minutes behind.
With `--control` the clock is right. It needs libfaketime.
"""

from harness.cluster import Cluster, Verdict, options, require, run, until
from harness.sites import pins
from harness.wrong_clocks import clock_ahead, older_go_first, save_late_put, save_puts


def case() -> Verdict:
    args = options(way=("one", "all"), control=False)
    with Cluster(heap="256m") as cluster:
        save_puts(cluster, pins(a="high low out", b="older", c="younger"))
        if args.way == "one":
            cluster.stop(2)
        else:
            save_late_put(cluster)
            for server in range(3):
                cluster.stop(server, "kill")
        error = 60 if args.way == "one" else -600
        with clock_ahead(0 if args.control else error):
            cluster.up().check()
        require(until(lambda: cluster.fragment("m1", "younger")["server"] == "s3", 40), "s3 did not lead again")
        return older_go_first(cluster)


run(case)
