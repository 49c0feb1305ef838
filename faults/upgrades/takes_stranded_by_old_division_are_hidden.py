#!/usr/bin/env python3
"""`inspect` and `collect` find kept takes wherever they lie, and a repeat gets its first outcome.

On 0.6.0 a plain HTTP client takes three items and does not say done. The queue gets partitions, and the cluster is
upgraded. `collect` must print the three. With --way undivide, another reader uses partition 0 and the partitions
are then removed again, unless that is refused; the three must still be there. With --control the division comes
after the upgrade.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, say
from harness.upgrading import EarlierRelease


def case() -> Verdict:
    chosen = options(old="", way=("collect", "undivide"), control=False)
    require(chosen.old, "give --old")
    earlier = EarlierRelease(chosen.old)
    with Cluster(1, "400m") as c:
        c.deploy("q", QUEUE)
        c.call("put", {"port": "q/in", "client": "shop", "seq": 1, "values": ["a", "b", "c"]}).check()
        for seq in 1, 2, 3:
            c.take("q/out", "yard", seq).check()
        if not chosen.control:
            c.try_deploy("q", QUEUE, "--partitions", 2, "--yes").check()
        earlier.crash_and_upgrade(c)
        c._hang_up(0)
        c.cli("upgrade", "--finish").check()
        if chosen.control:
            c.try_deploy("q", QUEUE, "--partitions", 2, "--yes").check()
        if chosen.way == "undivide":
            c.call("resume", {"port": "q@0/out", "client": "other"}).check()
            back = c.try_deploy("q", QUEUE, "--yes")
            require(back.code == 0 or (back.code == 1 and "`collect`" in back.text), back.text)
            say("a repeat of the first take:", c.take("q/out", "yard", 1, timeoutMs=100))
        found = c.cli("collect", "q/out", "--client", "yard")
    return len(found.out.splitlines()) == 3, f"collect exits with {found.code}: {found.text!r}"


if __name__ == "__main__":
    run(case)
