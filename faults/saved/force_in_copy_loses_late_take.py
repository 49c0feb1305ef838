#!/usr/bin/env python3
"""An outcome is kept until its client says `done`, also through `undeploy --force` (docs/operations.md).

A change takes two backlogs to a distant site. Meanwhile the second one's reader takes an item, works on it and says
`done`, again and again, and the connector is undeployed by force. The repeat of the reader's last take must get its
item. With --control the copy ends before the undeploy, and the reader always keeps its last take.
"""

import time

from harness.cluster import Verdict, background, first_wrong, options, require, run, say, until
from harness.long_queue import chunks, large_item
from harness.sites import Sites

OLD, NEW = (f'[{{nodes: "*", site: {site}, durability: site}}]' for site in "ba")
LANES = "(in, out, in2, out2) {{ fifo<{0}>(in, out) fifo<{0}>(in2, out2) }}"


def read(c: Sites, port: str, keeps: bool) -> tuple[int, object]:
    """Reads until the port has gone. Gives the last take's number and item."""
    seq, value = 0, None
    while (answer := c.take(port, "reader", seq + 1)).ok:
        seq, value = seq + 1, answer.value
        time.sleep(0 if seq < 6 else 0.9)
        c.call("done", {"port": port, "client": "reader", "done": seq - keeps})
        time.sleep(0 if seq < 6 else 0.45)
    return seq, value


def attempt(control: bool, megabytes: int) -> Verdict:
    with Sites("--sites", "a,b", "--rtt", "a-b=300ms", size=6, heap="256m") as c:
        c.deploy("lanes", LANES.format(1000), OLD)
        old = [c.index(server) for server in c.fragment("lanes")["copies"]]
        for port, numbers in ("lanes/in", range(megabytes)), ("lanes/in2", range(megabytes, megabytes + 60)):
            for seq, number in enumerate(numbers, 1):
                c.put(port, "writer", seq, large_item(number), old[0]).check()
        background(lambda: c.try_deploy("lanes", LANES.format(2000), "--yes", rules=NEW))
        require(until(lambda: len(chunks(c, 0)) > 5, 120), "the copy did not begin")
        reader = background(lambda: read(c, "lanes/out2", control))
        time.sleep(5)
        if control:
            require(until(lambda: len(chunks(c, 0)) >= len(chunks(c, old[0])) - 5, 120), "the copy did not end")
            time.sleep(5)
        say(c.call("undeploy", {"name": "lanes", "force": True}, wait=200), len(chunks(c, 0)), "chunks had come")
        seq, value = reader.result()
        require(until(lambda: not any(chunks(c, server) for server in old), 120), "the old servers keep their chunks")
        time.sleep(5)
        answer = c.take("lanes/out2", "reader", seq, timeoutMs=8000)
        say(f"the repeat of take {seq}:", answer.status)
        if answer.status == 410:
            return True, "the reader had said done for all its takes"
        if answer.value != value:
            say(c.cli("status").text)
        return answer.value == value, f"the repeat of take {seq} got {str(answer)[:150]}"


def case() -> Verdict:
    args = options(control=False, megabytes=250, attempts=3)
    return first_wrong(lambda: attempt(args.control, args.megabytes), 1 if args.control else args.attempts)


if __name__ == "__main__":
    run(case)
