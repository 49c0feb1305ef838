#!/usr/bin/env python3
"""One short-lived connector for each vessel call: it is deployed, passes one item, and is undeployed. At most 16 live
at once, so the last calls cost the servers at most half as much again as the cheapest. `--forget` also erases each
name."""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import QUEUE, Answer, Cluster, Json, Verdict, options, require, run, say

STAGE = 1000


def case() -> Verdict:
    args = options(size=10_000, forget=False)
    with Cluster(heap="2g") as c, ThreadPoolExecutor(16) as pool:
        c.deploy("model", QUEUE)
        compiled = c.call("describe", {"connector": "model"}).check().body["connector"]

        def call(method: str, body: Json) -> Answer:
            while (answer := c.call(method, body, 0, 120)).status == 503:
                say("repeating:", answer)
            return answer.check()

        def vessel_call(number: int) -> None:
            name = f"call{number}"
            call("deploy", {"name": name, "connector": compiled})
            call("put", {"port": f"{name}/in", "client": "w", "seq": 1, "value": number})
            require(call("take", {"port": f"{name}/out", "client": "r", "seq": 1}).value == number, "another item")
            for port, client in ("in", "w"), ("out", "r"):
                call("done", {"port": f"{name}/{port}", "client": client, "done": 1})
            call("undeploy", {"name": name, "forget": args.forget})

        costs = []
        for first in range(0, args.size, STAGE):
            used = c.processor_seconds()
            list(pool.map(vessel_call, range(first, first + STAGE)))
            costs.append(round(1000 * (c.processor_seconds() - used) / STAGE, 1))
            say(f"{first + STAGE:,} calls: {costs[-1]} ms of processor each")
    return costs[-1] <= 1.5 * min(costs), f"a call cost {min(costs)} ms at best, and {costs[-1]} after {args.size:,}"


if __name__ == "__main__":
    run(case)
