#!/usr/bin/env python3
"""Small outcomes that undeployed connectors keep hold back no other connector of their shard.

Each of `--connectors` passes 100,000 tiny items between clients that never say `done`, and is undeployed. A neighbour's
item must then be taken, and repeats must get their outcomes, also after a restart and once a name is deployed again.
With `--old`, that release's `bin/tidelock` runs until the restart, and its readers say `done`. `--control` passes 100.
"""

from pathlib import Path

from harness import cluster as library
from harness.cluster import Verdict, options, require, run, say, until
from harness.port_stream import Stream, connect, puts, takes
from harness.servers_by_hand import ByHand

PORTS = 10
BODY = f"(in[1..{PORTS}], out[1..{PORTS}]) {{ for i = 1..{PORTS} sync(in[i], out[i]) }}"


def hoard(c: ByHand, name: str, items: int, done: bool) -> bool:
    """Whether all its items have passed."""
    c.deploy(name, BODY)
    passed = True
    with connect(c.servers[0].address) as channel:
        for port in range(1, PORTS + 1):
            writer, reader = (Stream(channel, f"{name}/{side}[{port}]", "client") for side in ("in", "out"))
            reader.send(takes(1, items))
            writer.send(puts(1, [b"%d" % item for item in range(1, items + 1)]))
            passed = passed and reader.await_answers(items, 5) and reader.outcomes["completed"] == items
            if passed and done:
                c.call("done", {"port": f"{name}/out[{port}]", "client": "client", "done": items}).check()
            writer.close()
            reader.close()
    c.call("undeploy", {"name": name, "force": not done}).check()
    return passed


def case() -> Verdict:
    args = options(connectors=8, old="", control=False)
    items = 10 if args.control else 10_000
    new = library.TIDELOCK
    library.TIDELOCK = Path(args.old).absolute() if args.old else new
    with ByHand(heap="128m") as c:

        def start() -> None:
            c.launch(0, [])
            require(until(lambda: c.ready(0), 60), "the server did not start")

        def repeats_hold() -> bool:
            seqs = 1, items // 2, items
            if args.old:
                return all(c.put("hoard0/in[1]", "client", seq, seq).ok for seq in seqs)
            return all(c.take("hoard0/out[1]", "client", seq).value == seq for seq in seqs)

        start()
        c.deploy("queue", "(in, out) { fifo<10>(in, out) }")
        c.put("queue/in", "neighbour", 1, "precious").check()
        passed = [hoard(c, f"hoard{number}", items, bool(args.old)) for number in range(args.connectors)]
        kept = bool(args.old) or repeats_hold()
        c.stop(0)
        library.TIDELOCK = new
        start()
        taken = until(lambda: c.take("queue/out", "reader", 1, timeoutMs=20_000).ok, 20)
        # 0.2.0 kept no way to the ports of an undeployed connector.
        kept = kept and (bool(args.old) or repeats_hold())
        kept = kept and c.try_deploy("hoard0", BODY).code == 0 and repeats_hold()
        c.explain_deaths()
        say(f"{sum(passed)} of {len(passed)} connectors passed all their items; heaps in MiB: {c.heaps_mib()}")
    right = bool(taken) and kept and (all(passed) or bool(args.old))
    return right, f"the neighbour got its item: {bool(taken)}; the repeats are right: {kept}"


run(case)
