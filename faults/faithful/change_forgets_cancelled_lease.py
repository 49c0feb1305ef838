#!/usr/bin/env python3
"""A cancelled job's `extend` is still refused after a change of its empty buffer, and after a restart.
A purge of that buffer must bring no job back."""

from harness.cluster import Cluster, Verdict, run, until

BODY = """(in, work, result, out, cancel, cancelled) {
  cancellablejobs<"value", "%s", 3, 1000>(in, work, result, out, out, cancel, cancelled)
}"""


def case() -> Verdict:
    with Cluster(1) as c:

        def deploy(lease: str) -> None:
            c.try_deploy("q", BODY % lease, "--yes", parts="import reo.cancellablejobs;").check()

        def extend(seq: int) -> object:
            return c.put("q/result", "worker", seq, {"ticket": ticket, "extend": True}).body.get("reason")

        deploy("1h")
        c.put("q/in", "shop", 1, "A").check()
        ticket = c.take("q/work", "worker", 1).check().value["ticket"]
        c.put("q/cancel", "shop", 1, "A").check()
        c.take("q/cancelled", "shop", 1).check()
        deploy("2h")
        reasons = [extend(1)]
        c.stop(0, "kill")
        c.up().check()
        until(lambda: c.call("inspect", {"connector": "q"}).ok, 60)
        reasons.append(extend(2))
        c.put("q/in", "shop", 2, "B").check()
        c.cli("purge", "q", "in->work", "--yes").check()
        left = c.take("q/work", "worker", 2, timeoutMs=500).value
    return reasons == ["cancelled"] * 2 and left is None, f"the refusals: {reasons}; after the purge: {left}"


if __name__ == "__main__":
    run(case)
