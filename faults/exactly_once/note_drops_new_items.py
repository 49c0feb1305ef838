#!/usr/bin/env python3
"""`take` releases an item only after writing its line. A cluster goes down under a `take`, and is made anew
from nothing. The same lines are put again, and `take` under the same name must write every one of them."""

import os
import shutil
import signal
import time

from harness.cluster import QUEUE, Cluster, Verdict, finish, options, require, run, say, until

ITEMS = 5


def fill(c: Cluster) -> None:
    c.deploy("q", QUEUE)
    for number in range(1, ITEMS + 1):
        c.put("q/in", "w", number, number).check()


def case() -> Verdict:
    args = options(note=("kept", "removed"))
    with Cluster(1) as c:
        os.environ["XDG_STATE_HOME"] = str(state := c.root / "state")
        fill(c)
        with (output := c.root / "first").open("w") as file:
            first = c.start("take", "q/out", "--client", "billing", "--follow", "--json", stdout=file)
        require(until(lambda: output.read_text().count("\n") == ITEMS, 30, 0.01), "the first take wrote nothing")
        c.stop(0, "kill")
        time.sleep(1)
        first.send_signal(signal.SIGTERM)
        say(finish(first).err, output.read_text())
        c.down()
        c._hang_up(0)
        shutil.rmtree(c.dir)
        if args.note == "removed":
            shutil.rmtree(state)
        c.up("--servers", 1, "--port", c.port + 3).check()
        fill(c)
        second = c.cli("take", "q/out", "--client", "billing", "--follow", "--timeout", "2s", "--json")
        say(second.text)
        written, left = second.out.count('"completed"'), len(c.drain("q/out")[0])
        return written + left == ITEMS, f"of {ITEMS} new items, {written} were written and {left} are left"


if __name__ == "__main__":
    run(case)
