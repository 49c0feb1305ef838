#!/usr/bin/env python3
"""A writer sends 40 MB of puts that nobody takes, on a 256 MB heap, and then `cancel`. Each is answered within 10 s.

`--puts 10` leaves the trigger out.
"""

from harness.cluster import Cluster, Verdict, options, run
from harness.port_stream import Stream, connect, field, puts


def case() -> Verdict:
    args = options(puts=200)
    with Cluster(heap="256m") as c:
        c.deploy("meet", "(in, out) { sync(in, out) }")
        writer = Stream(connect(c.servers[c.leader("meet")].address), "meet/in", "writer")
        for seq in range(1, args.puts + 1):
            writer.send(puts(seq, [b'"' + b"x" * 200_000 + b'"']))
        writer.send(field(5, 1))
        answered = writer.await_answers(args.puts, 10)
        writer.close()
    return answered, f"{writer.outcomes.total()} of {args.puts} puts were answered: {dict(writer.outcomes)}"


if __name__ == "__main__":
    run(case)
