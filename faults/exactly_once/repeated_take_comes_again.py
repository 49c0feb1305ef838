#!/usr/bin/env python3
"""An item that `take`'s own repeat command has written is not written again by the name's next `take`.

`take --client billing` ends as unknown in an outage and prints "Repeating it is safe: ...". The user runs that command,
which writes an item, and then goes on with `take --client billing` as before. Each item must be written once.
With `--after plain` the user ignores the advice and runs the first command again.
"""

import json
import shlex
import time

from harness.cluster import Cluster, Verdict, finish, options, require, run, say


def case() -> Verdict:
    given = options(after=("advice", "plain"))
    with Cluster(1, heap="512m") as c:
        queue = c.queue_on(0)
        take = ["take", f"{queue}/out", "--client", "billing", "--timeout", "4s", "--json"]
        waiting = c.start(*take)
        require(waiting.stderr and waiting.stderr.readline(), "the take did not say that it waits")
        c.stop(0, "kill")
        first = finish(waiting)
        require(first.code == 3, first)
        advice = json.loads(first.out)["repeat"]
        say("the advice:", advice)
        c.up().check()
        for number in 1, 2, 3:
            c.put(f"{queue}/in", "writer", number, number).check()
        time.sleep(0.5)
        runs = [[*shlex.split(advice)[1:], "--json"] if given.after == "advice" else take] + [take] * 3
        results = [c.cli(*words) for words in runs]
        written = [json.loads(result.out)["value"] for result in results if result.code == 0]
        return written == [1, 2, 3], f"1, 2 and 3 were put, and the takes wrote {written}"


if __name__ == "__main__":
    run(case)
