#!/usr/bin/env python3
"""In examples/release, a firm can cancel a request that waits in the quay's bag, and then gets its reply.

One server has a heap of 256 MiB. A firm makes 1,500 approved requests of 20 KB for a terminal that has no berth, or
as many as are accepted. It then cancels its first ten, and must get ten `cancelled` replies. With --control it
makes 200. With --newest it cancels its last ten, which have yet to get into the bag."""

from harness.cluster import Cluster, Verdict, options, require, run, say

PAPERS = "x" * 20_000


def case() -> Verdict:
    args = options(control=False, newest=False)
    with Cluster(1, heap="256m") as c:
        c.cli("deploy", "examples/release/release.treo", "--param", "deadline=4h", "--param", "lease=30s").check()
        for kind in "berth", "crane", "truck":
            c.put(f"release/{kind}", "ops", 1, {"id": kind, "terminal": "north", "tonnes": 30}).check()
        accepted = 0
        for seq in range(1, 201 if args.control else 1501):
            c.put("release/customs", "customs", seq, {"firm": "acme", "visit": f"v{seq}"}, done=seq - 1).check()
            request = {"visit": f"v{seq}", "terminal": "south", "tonnes": 3, "papers": PAPERS}
            if not c.put("release/ask", "acme", seq, request, done=seq - 1, timeoutMs=2000).ok:
                break
            accepted = seq
        require(accepted >= 200, f"only {accepted} requests were accepted")
        visits = [{"visit": f"v{accepted - n if args.newest else n + 1}"} for n in range(10)]
        cancels = [c.put("release/cancel", "acme", n, visit, timeoutMs=2000).ok for n, visit in enumerate(visits, 1)]
        replies = c.cli("take", "release/reply", "--client", "acme", "--count", 10, "--timeout", "15s").out
        cancelled = replies.count('"cancelled"')
        if cancelled < 10:
            say(c.cli("why", "release/reply").text)
        check = c.cli("status", "--check").code
    figure = f"{accepted} requests, {sum(cancels)} of 10 cancels completed, {cancelled} replies"
    return cancelled == 10, f"{figure}; status --check exits with {check}"


if __name__ == "__main__":
    run(case)
