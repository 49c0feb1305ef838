#!/usr/bin/env python3
"""A server that is cut off does not describe a connector that has been undeployed meanwhile."""

from cluster import QUEUE, Cluster, Verdict, require, run, until


def case() -> Verdict:
    with Cluster(heap="256m", faults=True) as c:
        c.deploy("q", QUEUE)
        c.await_health()
        c.call("describe", {"connector": "q"}, 2).check()
        c.fail("cut", 2)
        require(until(lambda: c.call("undeploy", {"name": "q"}).ok, 60), "it was not undeployed")
        status = c.call("describe", {"connector": "q"}, 2).status
    return status == 503, f"describe got {status} at the server that is cut off"


if __name__ == "__main__":
    run(case)
