#!/usr/bin/env python3
"""Puts of a connector with a history wait only at --max-bytes or a full disk, and go on when a neighbour's load ends.

On 256 MB heaps, one shard runs a queue with 1,024 partitions and a history, which gets 1,500 small items a second,
and 30 plain queues with slow readers. No limit is set, and the disk has room. After --seconds the load ends, and a
put must complete at each partition that is tried. With --control the plain queues are left out."""

import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say, until

RULES = 'placement: [{nodes: "*", site: a}]'


def case() -> Verdict:
    args = options(seconds=120, control=False)
    with Cluster(3, "256m") as c:
        c.file("q.treo", "import reo.fifo;\nq(in, out) { fifo<1000>(in, out) }\n")
        deploy = [f"{{name: q, connector: q.treo, partitions: 1024, key: key, history: 30d, {RULES}}}"]
        load = ["{put: q/in, share: 1, keys: 100000, bytes: 100}", "{take: q/out}"]
        if not args.control:
            deploy += [f"{{name: n, connector: q.treo, copies: 30, {RULES}}}"]
            load += ['{put: "n-*/in", window: 16, bytes: 16000}', '{take: "n-*/out", rate: 50}']
        workload = c.file("w.yaml", f"deploy: [{', '.join(deploy)}]\nload: [{', '.join(load)}]\nrate: 1500\n")
        with open(c.root / "progress", "w") as progress:
            bench = c.start("bench", workload, "--duration", f"{args.seconds}s", heap="2g", stderr=progress)

        def is_stuck(seq: list[int] = [0]) -> bool:
            seq[0] += 1
            name, item = f"probe-{seq[0]}", {"key": f"probe-{seq[0]}"}
            port = c.put("q/in", name, 1, item).body.get("port", "q/in")
            answer = c.put(port, name, 1, item, timeoutMs=8000)
            files = sum("chunks" in file.parts for file in c.servers[0].data.rglob("*"))
            say(f"{files} chunks; a put got {answer}")
            return answer.status in (409, 429)

        until(lambda: (c.root / "progress").read_text().count("measure") > 0, 120)
        for _ in range(args.seconds // 20):
            time.sleep(20)
            is_stuck()
        bench.kill()
        time.sleep(20)
        stuck = sum(is_stuck() for _ in range(3))
        c.deploy("plain", QUEUE, c.site_of(0))
        newcomers = [c.put("plain/in", f"w{number}", 1, 0, timeoutMs=3000) for number in range(5)]
        say("five writers of a new plain queue:", newcomers)
        connectors = c.call("status", {}).body.get("connectors", [])
        history = sum(connector.get("historyBytes") or 0 for connector in connectors) >> 20
        say(c.cli("status").text[:700], c.cli("why", "q/in").text[:700], sep="\n")
        dead = c.dead()
    return not stuck and not dead, f"20 s after the load, {stuck} of 3 puts were refused; the history has {history} MiB"


if __name__ == "__main__":
    run(case)
