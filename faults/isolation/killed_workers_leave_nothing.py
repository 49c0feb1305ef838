#!/usr/bin/env python3
"""100,000 workers come, finish a job, and are killed with another in hand. None is turned away, though a port has at
most 65,536 clients. Every job leaves once, and then no name or memory is left of them, also after a failover."""

import time

from harness import services
from harness.cluster import Cluster, Verdict, finish, now, options, require, run, say, until

BODY = '(in, work, result, out, failed) { jobs<"", "LEASE", 3, 1000000>(in, work, result, out, failed) }'
CROWD = """
    int count = Integer.parseInt(args[0]);
    Tidelock cluster = Tidelock.connect();
    CountDownLatch stuck = new CountDownLatch(count);
    ExecutorService starters = Executors.newFixedThreadPool(100);
    for (int i = 0; i < count; i++) {
        Semaphore jobs = new Semaphore(1);
        starters.execute(() -> cluster.worker("q/work", "q/result", 1, job -> {
            if (!jobs.tryAcquire()) {
                stuck.countDown();
                jobs.acquire();
            }
            return job.value();
        }));
    }
    System.out.println(stuck.await(120, TimeUnit.SECONDS));
"""
LAST = """
    try (Tidelock cluster = Tidelock.connect()) {
        cluster.worker("q/work", "q/result", 1000, job -> job.value());
        System.in.read();
    }
"""


def case() -> Verdict:
    args = options(workers=100_000, at_once=5_000)
    jobs = 2 * args.workers
    # It outlasts the crowds. An attempt keeps it through the later change, so the killed workers' jobs wait that long.
    lease = 30 + args.workers // 100
    with Cluster(faults=True) as c:

        def names() -> int:
            ports = c.call("inspect", {"connector": "q", "limit": 0}).body.get("ports")
            return sum(len(port["clients"]) for port in ports) if ports else -1

        def memory() -> int:
            return int(max(c.metric('memory_used_bytes{pool="queues"', server) for server in range(c.size)))

        c.deploy("q", BODY.replace("LEASE", f"{lease}s"))
        c.cli("put", "q/in", feed="".join(f"{job}\n" for job in range(jobs))).check()
        began = now()
        for gone in range(0, args.workers, args.at_once):
            crowd = services.start(c, services.command(c, "java", CROWD), args.at_once, stderr=None)
            if services.hear(crowd) != "true":
                return False, f"workers got no jobs after {gone} had been killed"
            crowd.kill()
            say(f"{gone + args.at_once} have been killed; {memory()} bytes are in use")
        killed_at = now()
        c.interrupt("kill", c.leader("q"), 0)
        c.await_health()
        c.try_deploy("q", BODY.replace("LEASE", "5s"), "--yes").check()
        require(now() - began < lease, "a lease ended before the failover was over")
        if not until(lambda: names() == 0, 30):
            return False, f"{names()} names stay"
        time.sleep(max(0, killed_at + lease - now()))
        last = services.start(c, services.command(c, "java", LAST))
        left = c.cli("take", "q/out", "--count", jobs, "--timeout", "30s").out.splitlines()
        finish(last)
        until(lambda: names() == 0 and memory() == 0, 30)
        once = sorted(left) == sorted(f'{{"job":{job},"value":{job}}}' for job in range(jobs))
        figure = f"{len(left)} of {jobs} jobs left; {names()} names and {memory()} bytes stay"
        return once and names() == 0 and memory() == 0 and c.cli("undeploy", "q").code == 0, figure


if __name__ == "__main__":
    run(case)
