#!/usr/bin/env python3
"""No redeploy or restore is refused for a connector that already runs (decisions.md), and an unsafe plan is mended.

At site a, a bag sorts requests: some go through a fifo to a pool at site b, and the others to a `delay` that is
read at a. With --way cancel they go to a plain fifo, and one port cancels this bag and a second one at a. 0.6.0
(--old) deploys it, takes an item and makes a backup. After the upgrade, an edit of one capacity must be accepted,
and so must a restore into four new servers. The control has the pool at a too.
"""

from pathlib import Path

from harness import cluster as library
from harness.cluster import Verdict, options, require, run, say, until
from harness.sites import Sites, pins

ARGS = options(way=("delay", "cancel"), control=False, old="")
BOOKING = """filter<"value.truck">(x, f) fifo<100>(f, ask) pool<"value", "true", 100>(truck, never, ask, got)
  fifo<SIZE>(got, out) filter<"!value.truck">(x, n)"""
BODY = {
    "delay": f"""(request, truck, out, near) {{ bag<100>(request, x) {BOOKING} delay<"1s", 100>(n, near) }}""",
    "cancel": f"""(request, truck, out, near, slot, yard, cancel, gone) {{ {BOOKING} fifo<100>(n, near)
      cancellablebag<"value.id", 100>(request, x, cancel, gone)
      cancellablebag<"value.id", 100>(slot, yard, cancel, gone) }}""",
}[ARGS.way]
RULES = pins(a="*") if ARGS.control else pins(b="ask truck never got out", a="*")


def case() -> Verdict:
    require(ARGS.old, "give --old")
    this, library.TIDELOCK = library.TIDELOCK, Path(ARGS.old)
    with Sites(heap="256m") as c:
        c.deploy("quay", BODY.replace("SIZE", "100"), RULES)
        c.put("quay/request", "w", 1, {"id": 1, "truck": True}).check()
        c.cli("backup", c.root / "backup").check()
        c.down()
        library.TIDELOCK = this
        c.up().check()
        until(lambda: any(" anew" in server.log.read_text() for server in c.servers), 8)
        edit = c.try_deploy("quay", BODY.replace("SIZE", "200"), "--yes", rules=RULES)
        say("the edit:", edit.text)
        say(
            *[line for server in c.servers for line in server.log.read_text().splitlines() if " anew" in line][-2:],
            sep="\n",
        )
        say("status --check exits with", c.cli("status", "--check").code)
        with Sites("--sites", "a,b,c", size=4, heap="256m") as fresh:
            restore = fresh.cli("restore", c.root / "backup")
            say("the restore:", restore.text)
    return edit.code == restore.code == 0, f"the edit exits with {edit.code}, and the restore with {restore.code}"


if __name__ == "__main__":
    run(case)
