#!/usr/bin/env python3
"""However short its timeout, a put is not refused beside a free place, nor a take beside an item (docs/api.md).

Items go round a loop of two large fifos until their counts are 0. While 1,000 are on their way, four writers put with
a timeout of 0, and four readers poll the output. No put may be refused. With --control no item has to go round.
"""

from functools import partial

from harness.cluster import Cluster, Verdict, background, options, run
from harness.sites import Client

BODY = """(in, out) { sync(in, head) fifo<100000>(head, m)
filter<"value > 0">(m, again) transformer<"value - 1">(again, back) fifo<100000>(back, head)
filter<"value <= 0">(m, over) fifo<100000>(over, out) }"""
PUTS = 500


def case() -> Verdict:
    args = options(control=False, timeout_ms=0)
    with Cluster(1, heap="512m") as c:
        c.deploy("loop", BODY)
        items = [0 if args.control else 1000] * 1000
        c.call("put", {"port": "loop/in", "client": "batch", "seq": 1, "values": items}).check()

        def write(name: str) -> int:
            writer = Client(c, "loop/in", name, 0)
            return sum(writer.put(0, args.timeout_ms / 1000).outcome == "refused" for _ in range(PUTS))

        def read(name: str) -> int:
            reader = Client(c, "loop/out", name, 0)
            return sum(reader.take(0).ok for _ in range(PUTS))

        writers = [background(partial(write, name)) for name in "abcd"]
        readers = [background(partial(read, name)) for name in "abcd"]
        refused, taken = (sum(each.result() for each in clients) for clients in (writers, readers))
    return not refused, f"{refused} of {4 * PUTS} puts were refused beside 97,000 free places; {taken} items were taken"


run(case)
