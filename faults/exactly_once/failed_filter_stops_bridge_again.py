#!/usr/bin/env python3
"""examples/postgres/to_postgres.py gets past an item on which its filter fails, at the latest when it is started
again, as 0.6.0's does. It does not claim that the database was restored. Run it under `pg_virtualenv -t`.

The bridge subscribes to a log with a filter, and carries 3 items. One item makes the filter fail. A supervisor then
starts the bridge up to 4 times, each after one more good item. --control puts no bad item.
"""

import subprocess
import time

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run, say, until

PSQL = "psql", "-qAt", "--set=ON_ERROR_STOP=1"
STARTS = 4


def rows() -> int:
    return int(subprocess.check_output([*PSQL, "-c", "SELECT count(*) FROM inbox"]))


def case() -> Verdict:
    chosen = options(control=False)
    subprocess.check_call([*PSQL, "-f", "examples/postgres/tables.sql"])
    with Cluster(1, "256m") as c:
        c.deploy("g", '(in, out) { log<"7d", 1000>(in, out) }')
        seek = 'import tidelock\ntidelock.connect().seek("g/out", "postgres", "oldest", where="value.teu > 0")'
        services.execute(c, "python", seek).check()
        words = [services.python(), "examples/postgres/to_postgres.py"]
        bridge = services.start(c, words, "g/out")
        for seq in 1, 2, 3:
            c.put("g/in", "shop", seq, {"teu": seq}).check()
        require(until(lambda: c.peek("g/out", "postgres").get("done") == 3, 60), "the bridge carries nothing")
        c.put("g/in", "shop", 4, {"teu": 0} if chosen.control else {"weight": 1}).check()
        until(lambda: bridge.poll() is not None, 10)
        bridge.kill()
        for start in range(1, STARTS + 1):
            c.put("g/in", "shop", 4 + start, {"teu": 1}).check()
            bridge = services.start(c, words, "g/out")
            until(lambda: bridge.poll() is not None or rows() == 3 + start, 60)
            time.sleep(3)
            if bridge.poll() is None:
                return start == 1, f"the bridge runs at its start {start}, with {rows()} of {3 + start} items"
            say(f"start {start}, {rows()} of {3 + start} items:", bridge.communicate()[1].strip().splitlines()[-1])
    return False, f"the bridge stopped at each of {STARTS} starts"


if __name__ == "__main__":
    run(case)
