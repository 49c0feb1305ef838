#!/usr/bin/env python3
"""A change that is half installed when its cluster changes release keeps every item, once.

`--old` is the earlier release's bin/tidelock. --way upgrade: the catalog's leader, the last server of 0.5.0, begins
the changes, and is killed. One has a `--drop` by which that release would empty two buffers. --way rollback: the only
server of this release begins them, is killed, and is taken back to 0.5.0. --way folders: all servers run 0.4.0 or
0.5.0, are killed at once, and start on this release. `--control` keeps to the old one.
"""

from harness.cluster import Verdict, options, require, run, say, until
from harness.half_changed import HalfChanged


def case() -> Verdict:
    args = options(old="", way=("upgrade", "rollback", "folders"), control=False)
    with HalfChanged(args.old) as c:
        new = c.old if args.control else c.new
        if args.way == "rollback":
            c.restart_on(new, [0, 1, 2])
        leader = c.catalog_leader()
        near, far = c.others(leader)
        c.prepare(near, far, dropping=args.way == "upgrade")
        if args.way != "folders":
            c.restart_on(new if args.way == "upgrade" else c.old, [near, far])
        require(c.catalog_leader() == leader, "the catalog has another leader")
        say("releases:", [server["version"] for server in c.call("status", {}).body["servers"]], "leader:", leader)
        c.begin(near)
        for server in range(c.size) if args.way == "folders" else [leader]:
            c.fail("kill", server)
        require(set(c.stages().values()) == {"REPLACING"}, c.stages())
        require(until(lambda: c.dead() == (c.size if args.way == "folders" else 1), 60), "a server lives on")
        c.start_on(c.old if args.way == "rollback" else new)
        return c.verdict(c)


if __name__ == "__main__":
    run(case)
