#!/usr/bin/env python3
"""No seek silently discards an unacknowledged item at or after its target: it comes again, or the seek is refused
(decision 5).

A reader has taken three items ahead when its fifo is changed into a log. A seek to two hours ago must not drop them.
With --control the seek is to `oldest`.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, run


def case() -> Verdict:
    chosen = options(control=False)
    with Cluster(1, "400m") as c:
        c.deploy("q", QUEUE)
        c.call("put", {"port": "q/in", "client": "shop", "seq": 1, "values": ["a", "b", "c"]}).check()
        c.call("resume", {"port": "q/out", "client": "yard"}).check()
        for seq in 1, 2, 3:
            c.take("q/out", "yard", seq).check()
        c.try_deploy("q", '(in, out) { log<"1h", 1000>(in, out) }', "--yes").check()
        c.put("q/in", "shop", 4, "d").check()
        seek = c.cli("seek", "q/out", "--client", "yard", "--to", "oldest" if chosen.control else "2h")
        got = c.cli("take", "q/out", "--client", "yard", "--follow", "--timeout", "1s").out.splitlines()
    return len(got) == 4, f"the seek exits with {seek.code} and says {seek.text!r}; then {len(got)} of 4 items come"


if __name__ == "__main__":
    run(case)
