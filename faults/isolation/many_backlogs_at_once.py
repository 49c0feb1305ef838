#!/usr/bin/env python3
"""Many buffers of one shard fill at once, far past its 256 MB heaps. Each has its places, and another connector's
queue on that shard goes on meanwhile. After a crash of all servers, the items come in order.
"""

import json

from harness.cluster import Cluster, Verdict, background, now, options, run, say
from harness.long_queue import chunks


def case() -> Verdict:
    args = options(buffers=1000, items=300, size=2000)
    each = 'transformer<"[value, " + i + "]">(in, m[i]) fifo<1000000>(m[i], out[i])'
    values = [f"{number:010}" * (args.size // 10) for number in range(args.items)]
    with Cluster(heap="256m") as c:
        c.cli("balancer", "off").check()
        queue = c.queue_on(0)
        c.deploy("topic", f"(in, out[1..{args.buffers}]) {{ for i = 1..{args.buffers} {{ {each} }} }}", c.site_of(0))
        feed = c.root / "items.jsonl"
        feed.write_text("".join(json.dumps(value) + "\n" for value in values))

        began, longest, seq = now(), 0.0, 0
        filling = background(lambda: c.cli("put", "topic/in", feed=feed))
        while not filling.done() and not c.dead():
            asked, seq = now(), seq + 1
            c.put(f"{queue}/in", "neighbour", seq, "x" * 10_000, done=seq - 1).check()
            c.take(f"{queue}/out", "neighbour", seq, done=seq - 1).check()
            longest = max(longest, now() - asked)
        if c.dead() or filling.result().code:
            c.explain_deaths()
            return False, f"the buffers did not fill, and {c.dead()} servers died"
        say(f"filled in {now() - began:.0f} s; chunks: {len(chunks(c, 0))}; heaps in MiB: {c.heaps_mib()}")

        c.kill_everything()
        began = now()
        c.up().check()
        right = 0
        for buffer in (sample := {1, args.buffers // 2, args.buffers}):
            reader = c.start("take", f"topic/out[{buffer}]", "--count", args.items, "--timeout", "30s")
            assert reader.stdout
            right += [json.loads(line) for line in reader.stdout] == [[value, buffer] for value in values]
            reader.wait()
        say(f"restarted and read in {now() - began:.0f} s")
        dead = c.dead()
    figure = f"{right} of {len(sample)} buffers were whole; the neighbour once waited {longest:.1f} s"
    return right == len(sample) and longest < 5 and not dead, figure


if __name__ == "__main__":
    run(case)
