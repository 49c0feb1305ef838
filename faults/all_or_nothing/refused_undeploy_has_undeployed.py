#!/usr/bin/env python3
"""After a 409, nothing has changed (docs/api.md, Administration). A reader waits at an idle connector, and an item is
put at about the time of an `undeploy` with `forget`. That may succeed or be refused, but a refused one leaves the
connector running. With `--control` the item is put before.
"""

import time

from harness.cluster import QUEUE, Cluster, Verdict, background, options, run, say


def attempt(cluster: Cluster, name: str, delay: float, control: bool) -> tuple[bool, bool]:
    """Whether the undeploy was refused, and whether the connector is gone."""
    request = {"name": name, "forget": True} | cluster.as_it_is(name)
    take = cluster.ask(0, f"{name}/out", 1, 2)
    time.sleep(0.1)
    if control:
        cluster.put(f"{name}/in", "writer", 1, "item").check()
        take.result(30).check()
    undeploy = background(lambda: cluster.call("undeploy", request))
    time.sleep(delay)
    cluster.put(f"{name}/in", "writer", 1, "item", timeoutMs=2000)
    answer = undeploy.result(60)
    after = cluster.put(f"{name}/in", "later", 1, "item", timeoutMs=2000)
    if answer.status == 409 and after.status == 404:
        say(f"undeploy: {answer}\n  the next put: {after}")
    return answer.status == 409, after.status == 404


def case() -> Verdict:
    chosen = options(control=False, tries=30)
    with Cluster() as cluster:
        cluster.deploy("first", QUEUE)
        connector = cluster.call("describe", {"connector": "first"}).check().body["connector"]
        results = []
        for number in range(chosen.tries):
            cluster.call("deploy", {"name": f"c{number}", "connector": connector}).check()
            results.append(attempt(cluster, f"c{number}", 0.0005 * 1.17**number, chosen.control))
        gone = [is_gone for refused, is_gone in results if refused]
        return (
            not any(gone),
            f"{len(gone)} of {chosen.tries} undeploys were refused, and {sum(gone)} of those had undeployed",
        )


run(case)
