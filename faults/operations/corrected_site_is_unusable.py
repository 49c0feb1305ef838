"""Placement rules hold for the sites that `status` shows.

The third server is first started with a mistyped site, and then restarted with the right one, `c`. `status` lists it
at c and is Healthy. A connector must then be deployable at site c, and run there. `--no-typo` is the control.
"""

from harness.cluster import QUEUE, Verdict, options, require, run, say, until
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    first = "c" if options(no_typo=False).no_typo else "cc"
    with ByHand(heap="256m") as cluster:
        for server, site in enumerate(["a", "b", first]):
            cluster.launch(server, [0, 1, 2], "--expect", 3, site=site)
        require(cluster.becomes_healthy(3), "the cluster did not form")
        cluster.stop(2)
        cluster.launch(2, [0, 1, 2], "--expect", 3, site="c")
        require(until(lambda: cluster.ready(2), 60) and cluster.becomes_healthy(3), "the server did not return")
        require(until(lambda: "c" in [server["site"] for server in cluster.status()["servers"]], 30), "no site c")

        def deploy(site: str) -> bool:
            result = cluster.try_deploy("q", QUEUE, rules=f'[{{nodes: "*", site: {site}}}]')
            say(f"at {site}: exit {result.code}: {result.text.splitlines()[0]}")
            return result.code == 0

        if until(lambda: deploy("c"), 20, 7):
            return until(lambda: cluster.leader("q") == 2, 30), "the connector was deployed at site c"
        deploy(first)
        return False, "the server is at site c and healthy, and no connector can be placed there"


run(case)
