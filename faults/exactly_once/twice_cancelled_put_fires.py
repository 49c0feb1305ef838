#!/usr/bin/env python3
"""docs/api.md: a put sent as `cancelled` "is refused, even if it could fire, unless a step has it already".

Put 1 waits at a `sync`, and put 2 is only ever sent as cancelled. The client has moved to a second stream, and the
copy on its first stream arrives last, before that stream ends. A reader then takes twice, and must get only put 1.
With `--control` the first stream sends no copy."""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say
from harness.port_stream import Stream, connect, field, puts, takes


def case() -> Verdict:
    args = options(control=False, trials=5)
    cancelled = field(3, field(1, 2) + field(2, b'"cancelled"') + field(4, 0) + field(6, 1))
    fired = 0
    with Cluster() as c:
        c.deploy("pipe", "(in, out) { sync(in, out) }")
        channel = connect(c.servers[c.leader("pipe")].address)
        for trial in range(args.trials):
            old, new = (Stream(channel, "pipe/in", f"writer{trial}") for _ in range(2))
            reader = Stream(channel, "pipe/out", f"reader{trial}")
            require(all(stream.opened.wait(10) for stream in (old, new, reader)), "a stream did not open")
            new.send(puts(1, [b'"wanted"']) + cancelled)
            time.sleep(0.04)
            if not args.control:
                old.send(cancelled)
            time.sleep(0.04)
            old.close()
            time.sleep(0.04)
            reader.send(takes(1, 2, 500))
            require(reader.await_answers(2, 10), "the reader got no answer")
            say(f"the writer heard {dict(new.outcomes)}, and the reader {dict(reader.outcomes)}")
            fired += reader.outcomes["completed"] > 1
            new.close()
            reader.close()
    return not fired, f"{fired} of {args.trials} puts that were only sent as cancelled fired"


if __name__ == "__main__":
    run(case)
