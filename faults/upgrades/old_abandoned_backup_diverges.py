#!/usr/bin/env python3
"""operations.md: a server that gets a backup from a history that was given up "catches up as from any other".

Under an earlier release (`--old`, its launcher) all servers are put back from Tuesday to Monday, and go on. They are
upgraded. While the others run, s3, which leads the queue, then gets its Tuesday backup. The queue must give the items
that were acknowledged since Monday. With `--control` s3 gets its Monday backup.
With `--when restart` the others restart with it, and with `--when upgrade` it has the backup at the upgrade already.
With `--deploy` each day also deploys a connector of its own, and s3 must serve those of the history that was kept.
"""

import time
from pathlib import Path

from harness import cluster as library
from harness.cluster import QUEUE, Verdict, options, require, run, say, until
from harness.histories import Histories

ALL = [0, 1, 2]


def case() -> Verdict:
    args = options(control=False, old="", when=("running", "restart", "upgrade"), deploy=False)
    require(args.old, "--old must name the bin/tidelock of an earlier release")
    new = library.TIDELOCK
    library.TIDELOCK = Path(args.old).absolute()
    with Histories(heap="256m") as c:

        def s3_leads() -> bool:
            return bool(c.fragment("q")["server"] == "s3")

        def work(day: str) -> None:
            require(until(s3_leads, 30), "s3 does not lead the queue")
            c.put("q/in", day, 1, day).check()
            if args.deploy:
                c.deploy(day, QUEUE)
            time.sleep(1)

        c.begin()
        c.deploy("q", QUEUE, c.site_of(2))
        work("monday")
        c.stop_all()
        c.back_up("monday")
        c.begin()
        work("tuesday")
        c.stop_all()
        c.back_up("tuesday")
        for server in ALL:
            c.put_back("monday", server)
        c.begin()
        work("wednesday")
        c.stop_all()

        days = ["monday", "wednesday"]
        library.TIDELOCK = new
        restarted = [2] if args.when == "running" else ALL
        if args.when != "upgrade":
            c.begin()
            work("thursday")
            days.append("thursday")
            for server in restarted:
                c.stop(server)
        c.put_back("monday" if args.control else "tuesday", 2)
        c.launch_all(restarted)
        say("healthy:", c.becomes_healthy(3, 20), "and s3 leads:", until(s3_leads, 12))
        items = c.drain("q/out", patience=5)[0]
        say(*[line[:200] for line in c.servers[2].log.read_text().splitlines() if "ERROR" in line][:1])
        served = days
        if args.deploy:
            put = {"client": "probe", "seq": 1, "value": 1, "timeoutMs": 3000}
            served = [day for day in ["tuesday", *days] if c.call("put", {"port": f"{day}/in", **put}, 2).ok]
    return items == served == days, f"the queue gives {items}" + (f", and s3 serves {served}" if args.deploy else "")


if __name__ == "__main__":
    run(case)
