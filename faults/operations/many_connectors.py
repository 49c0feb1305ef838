#!/usr/bin/env python3
"""One small queue for each customer. With more of them than one answer lists, each is still reached by `status`,
`top` and /metrics, `status --check` finds a problem on the last page, and all of them run again after every server is
killed. The last deploys cost the servers at most twice what the cheapest did, and a neighbour's put waits under a
second."""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import QUEUE, Bystander, Cluster, Verdict, options, require, run, say, until

PAGE = 2000
STAGES = 5


def fill_up(c: Cluster, name: str) -> None:
    c.try_deploy(name, QUEUE, "--max-bytes", "1MiB").check()
    seq = 1
    while c.put(f"{name}/in", "w", seq, "x" * 500_000, timeoutMs=1000).ok:
        seq += 1


def takes_a_put(c: Cluster, name: str) -> bool:
    return until(lambda: c.put(f"{name}/in", "w", 1, 1).ok, 10)


def misreported(c: Cluster, names: list[str], busy: str, full: str) -> list[str]:
    def listed(command: str, *args: object) -> list[str]:
        return [each["name"] for each in json.loads(c.cli(command, "--json", *args).check().out)["connectors"]]

    def scraped(query: str) -> list[set[str]]:
        texts = [c._request(f"/metrics{query}", None, via, 60)[1] for via in range(c.size)]
        return [set(re.findall(r'^tidelock_buffer_items\{connector="([^"]+)"', text, re.M)) for text in texts]

    pages = [listed("top", "--skip", skip) for skip in range(0, len(names), PAGE)]
    facts = {
        "the first page of status": listed("status") == names[:PAGE],
        "all pages of status": listed("status", "--all") == names,
        "status by pattern": listed("status", "--match", "z*") == [full],
        "status --check": until(lambda: (check := c.cli("status", "--check")).code == 1 and full in check.out, 20),
        "the pages of top": sorted(name for page in pages for name in page) == names,
        "the head of top": pages[0][:2] == [busy, full],
        "the size of /metrics": all(len(page) <= PAGE for page in scraped("")),
        "the head of /metrics": {busy, full} <= set().union(*scraped("")),
        "/metrics by pattern": set().union(*scraped("?match=c1")) == {"c1"},
    }
    return [fact for fact, right in facts.items() if not right]


def case() -> Verdict:
    args = options(size=10_000)
    with Cluster(heap="2g") as c, ThreadPoolExecutor(32) as pool:
        near = Bystander(c, busy := c.queue_on(0))
        wanted = {"connector": c.call("describe", {"connector": busy}).check().body["connector"]}
        names = [f"c{number}" for number in range(args.size)]

        def deploy(name: str) -> None:
            require(until(lambda: c.call("deploy", wanted | {"name": name}).ok, 120), f"{name} was not deployed")

        costs = []
        for stage in range(STAGES):
            used = c.processor_seconds()
            list(pool.map(deploy, names[stage::STAGES]))
            costs.append(round(1000 * STAGES * (c.processor_seconds() - used) / args.size, 1))
            say(f"{costs[-1]} ms of processor for each deploy")
        fill_up(c, full := "z_full")
        time.sleep(3)
        wrong = misreported(c, sorted([*names, busy, full]), busy, full)
        longest = near.read().longest_ms

        c.kill_everything()
        c.up().check()
        lost = [name for name in names[::50] if not takes_a_put(c, name)]
    right = not wrong and not lost and costs[-1] <= 2 * min(costs) and longest < 1000
    return right, f"deploys cost {costs} ms; the neighbour waited {longest} ms; wrong: {wrong}; lost: {lost}"


if __name__ == "__main__":
    run(case)
