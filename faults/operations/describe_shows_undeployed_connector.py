#!/usr/bin/env python3
"""A server that is cut off marks what it says of a connector as unconfirmed, since that may have been undeployed."""

from harness.cluster import QUEUE, Cluster, Verdict, require, run, until


def case() -> Verdict:
    with Cluster(heap="256m", faults=True) as c:
        c.deploy("q", QUEUE)
        c.await_health()

        def marks() -> list[bool | None]:
            asked = dict.fromkeys(("describe", "status", "inspect"), {"connector": "q"}) | {"why": {"port": "q/in"}}
            return [c.call(method, body, 2).check().body.get("unconfirmed") for method, body in asked.items()]

        before = marks()
        c.fail("cut", 2)
        require(until(lambda: c.call("undeploy", {"name": "q"}).ok, 60), "it was not undeployed")
        after = marks()
        commands = [("status", "q"), ("inspect", "q"), ("why", "q/in")]
        noted = ["Unconfirmed" in c.cli(*words, "--cluster", c.servers[2].address).text for words in commands]
    right = before == [False] * 4 and all(after) and all(noted)
    return right, f"unconfirmed: {before} before the cut and {after} in it; the commands said so: {noted}"


if __name__ == "__main__":
    run(case)
