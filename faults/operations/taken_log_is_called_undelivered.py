#!/usr/bin/env python3
"""`undeploy` calls a log's items undelivered only while a subscriber lacks one, and its advice works."""

from harness.cluster import Cluster, Verdict, require, run


def case() -> Verdict:
    with Cluster(1) as c:
        c.deploy("q", '(in, out) { log<"1h", 100>(in, out) }')
        c.take("q/out", "audit", 1, timeoutMs=100)
        c.put("q/in", "shop", 1, "A").check()
        c.take("q/out", "billing", 1).check()
        lagging = c.cli("undeploy", "q")
        require(lagging.code != 0 and "undelivered" in lagging.text, f"with a subscriber behind: {lagging.last_line}")
        c.take("q/out", "audit", 2).check()
        taken = c.cli("undeploy", "q")
        if taken.code == 0 or "undelivered" in taken.text or "--force" not in taken.text:
            return False, taken.last_line
        return c.cli("undeploy", "q", "--force").code == 0, taken.last_line


if __name__ == "__main__":
    run(case)
