#!/usr/bin/env python3
"""A key's next job waits for its cancelled attempt, or the new division that would forget that attempt is refused.

A job is leased and cancelled, so its `jobs` is empty while the handler may still run. The connector is deployed in one
partition, and gets the key's next job. Once the attempt has been reported, the same deploy must succeed.
"""

from harness.cluster import Cluster, Verdict, require, run

PORTS = "(in, work, result, out, failed, cancel, gone)"
BODY = f'{PORTS} {{ cancellablejobs<"value.id", "1h", 3, 100>{PORTS} }}'
DIVISION = "--partitions", 1, "--key", "id", "--independent", "--yes"


def case() -> Verdict:
    with Cluster(1, "256m") as c:
        c.deploy("pack", BODY)
        c.put("pack/in", "shop", 1, {"id": "A"}).check()
        ticket = c.take("pack/work", "packer", 1).check().value["ticket"]
        c.put("pack/cancel", "shop", 1, "A").check()
        c.take("pack/gone", "shop", 1).check()
        if (early := c.try_deploy("pack", BODY, *DIVISION)).code == 0:
            c.put("pack@0/in", "other-shop", 1, {"id": "A"}).check()
            second = c.take("pack@0/work", "other-packer", 1, timeoutMs=2000)
            return not second.ok, f"while the cancelled attempt runs, the key's next job is {second}"
        require(early.code == 1, early.text)
        c.put("pack/result", "packer", 1, {"ticket": ticket, "value": 0}).check()
        late = c.try_deploy("pack", BODY, *DIVISION)
    return late.code == 0, f"{early.last_line}; after the report the deploy exits with {late.code}"


if __name__ == "__main__":
    run(case)
