#!/usr/bin/env python3
"""Whatever one connector's clients do within the limits, no server dies of it and other connectors go on.

Subscribers of one log each seek with a filter of their own, a list of --ids numbers that fits the limit on an
expression's length, and take once. They may be refused at a limit."""

from harness.cluster import QUEUE, Bystander, Cluster, Verdict, now, options, run, say

LONGEST_WAIT_MS = 5000


def case() -> Verdict:
    args = options(ids=1000, subscribers=3000, seconds=70)
    with Cluster(1, "128m") as c:
        c.deploy("q", QUEUE)
        c.deploy("topic", '(in, out) { log<"1h", 100>(in, out) }')
        c.put("topic/in", "shop", 1, {"id": 0}).check()
        neighbour, end = Bystander(c, "q"), now() + args.seconds
        ids = ",".join(map(str, range(args.ids)))
        for served in range(args.subscribers):
            name = {"port": "topic/out", "client": f"s{served}"}
            answer = c.call("seek", name | {"to": "oldest", "where": f"value.id in [{served},{ids}]"}, wait=10)
            if answer.ok:
                answer = c.call("take", name | {"seq": 1, "generation": answer.body["generation"]}, wait=10)
            if not answer.ok or now() > end:
                say("the last answer:", answer)
                break
        c.explain_deaths()
        dead, wait = c.dead(), neighbour.read().longest_ms
    right = not dead and wait < LONGEST_WAIT_MS and answer.status in (200, 409, 413, 429)
    return right, f"after {served} subscribers {dead} servers are dead, and a neighbour's put has waited {wait} ms"


if __name__ == "__main__":
    run(case)
