#!/usr/bin/env python3
"""A server has room for 100 more queues. Jobs come and go, at most 16 at once: each deploys one queue under a new name,
and undeploys it. No client ever uses one, so there is nothing to keep. That can go on for ever, and 1,500 jobs succeed.

Standing connectors take the rest of the room only to make this quick. `--same-names` is the control."""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import QUEUE, Answer, Cluster, Verdict, options, require, run, say

HUNDRED = "(in[1..100], out[1..100]) { for i = 1..100 { fifo<10>(in[i], out[i]) } }"


def case() -> Verdict:
    args = options(jobs=1500, same_names=False)
    finished: list[int] = []
    refusals: list[Answer] = []
    with Cluster(size=1, heap="256m") as c:
        c.deploy("one", QUEUE)
        c.deploy("hundred", HUNDRED)
        one, hundred = (c.call("describe", {"connector": n}).check().body["connector"] for n in ("one", "hundred"))
        full = next(n for n in range(1000) if not c.call("deploy", {"name": f"standing-{n}", "connector": hundred}).ok)
        require(full > 10, f"only {full} standing connectors fit")
        c.call("undeploy", {"name": "hundred"}).check()

        def work(worker: int) -> None:
            for job in range(worker, args.jobs, 16):
                name = f"job-{worker if args.same_names else job}"
                if not (answer := c.call("deploy", {"name": name, "connector": one})).ok:
                    refusals.append(answer)
                    return
                c.call("undeploy", {"name": name}).check()
                finished.append(job)

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(work, range(16)))
        if refusals:
            say(refusals[-1].status, refusals[-1].body["error"])
    return not refusals, f"{len(finished)} of {args.jobs} jobs could deploy their queue"


if __name__ == "__main__":
    run(case)
