#!/usr/bin/env python3
"""Servers come up with smaller heaps than before, also if a connector has very many clients.

Under a heap of 2 GiB, each of --clients names makes one put at one of four ports, and does not say `done`. The server
restarts with 128 MB, and the items of a plain queue must come out. Under the large heap again, a repeat must get its
first outcome. With --drop, the connector is undeployed and forgotten under the small heap."""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Answer, Cluster, Verdict, options, run, say, until
from harness.neighbours import fill_queue, restart_and_read

BODY = "(in[1..4], out) { for i = 1..4 sync(in[i], all) fifo<1000000>(all, out) }"


def case() -> Verdict:
    args = options(clients=200_000, drop=False)
    with Cluster(1, "2g") as c:

        def put(number: int) -> Answer:
            return c.put(f"desk/in[{number % 4 + 1}]", f"customer-{number}", 1, number, timeoutMs=20_000)

        queue = fill_queue(c)
        c.deploy("desk", BODY)
        with ThreadPoolExecutor(64) as pool:
            steps = [answer.check().body["step"] for answer in pool.map(put, range(args.clients))]
        c.heap = "128m"
        right, figure = restart_and_read(c, queue, rest=15, patience=10)
        say("a repeat under the small heap:", put(0))
        if not right or c.dead():
            return False, figure
        if args.drop:
            say((dropped := c.cli("undeploy", "desk", "--force", "--forget")).text)
            return dropped.code == 0 and not c.dead(), figure
        c.heap = "2g"
        c.kill_everything()
        c.up()
        until(lambda: c.ready(0), 60)
        whole = all(put(number).body.get("step") == steps[number] for number in range(0, args.clients, 997))
        return whole, f"{figure}; the outcomes were whole afterwards: {whole}"


if __name__ == "__main__":
    run(case)
