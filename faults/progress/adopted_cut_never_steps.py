#!/usr/bin/env python3
"""After `adopt`, and any `recover` that `status` asks for, an enabled step completes.

Two `sync`s are cut between two sites. Site a's folders are copied, the cluster steps between three restarts,
and then site b's are copied. All are put back and adopted. With --control all are copied at the later time.
"""

from harness.backups import SEEDS, copy
from harness.cluster import Verdict, options, require, run, say, until
from harness.servers_by_hand import ByHand

SITES = "abbaab"
NAMES = "ab", "ba"


def launch_all(c: ByHand) -> None:
    for server, site in enumerate(SITES):
        c.launch(server, SEEDS, "--machine", f"m{server}", site=site)


def steps(c: ByHand, tag: str) -> bool:
    ends = ("in", 1), ("out", None)
    asked = [c.ask(0, f"{name}/{port}", 1, 15, item, tag) for name in NAMES for port, item in ends]
    answers = [each.result() for each in asked]
    say(tag, answers)
    return all(answer.ok for answer in answers)


def case() -> Verdict:
    args = options(control=False)
    with ByHand(heap="256m") as c:
        launch_all(c)
        require(c.becomes_healthy(6), c.waits())
        for name in NAMES:
            rules = [f"{{nodes: {node}, site: {site}, durability: site}}" for node, site in zip(("in", "out"), name)]
            c.deploy(name, "(in, out) { sync(in, out) }", f"[{', '.join(rules)}]")
        for tag, sites in ("first", "a"), ("second", ""), ("third", ""), ("last", "ab" if args.control else "b"):
            require(c.becomes_healthy(6) and steps(c, tag), c.waits())
            c.kill_everything()
            for server in c.servers:
                if server.site in sites:
                    copy(server.data, c.root / server.id)
                if tag == "last":
                    copy(c.root / server.id, server.data)
            launch_all(c)
        require(until(lambda: c.cli("adopt", "--yes").code == 0, 60), c.waits())
        if not c.becomes_healthy(6, 30):
            say(c.waits(), c.cli("recover", "--all", "--yes").out)
        right = steps(c, "adopted")
        if not right:
            say(c.cli("status").text, *(c.cli("why", f"{name}/in").text for name in NAMES))
        return right, "both regions step" if right else "a cut region does not step"


if __name__ == "__main__":
    run(case)
