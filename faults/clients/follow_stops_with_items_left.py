#!/usr/bin/env python3
"""`take --follow --timeout 1s` takes "all there is, until a second passes with no item" (`take --help`), and exit code
0 means done (docs/cli.md). A healthy cluster's queue holds 6,000 items of 20 kB, and the command reaches it over a link
of 40 Mbit/s. It must write them all. With `--way count` it asks for `--count 6000`. With `--control` the items have 200
bytes."""

from harness.cluster import Cluster, Verdict, finish, now, options, run, say
from harness.narrow_link import narrow_link


def case() -> Verdict:
    chosen = options(control=False, items=6000, bytes=20_000, mbit=40, timeout="1s", way=("follow", "count"))
    padding = "x" * (200 if chosen.control else chosen.bytes)
    with Cluster(1) as cluster:
        cluster.deploy("q", "(in, out) { fifo<1000000>(in, out) }")
        with open(lines := cluster.root / "lines", "w") as sink:
            sink.writelines(f'[{number},"{padding}"]\n' for number in range(chosen.items))
        cluster.cli("put", "q/in", feed=lines).check()
        address = narrow_link(cluster.servers[0].address, chosen.mbit)
        how_many = ["--follow"] if chosen.way == "follow" else ["--count", chosen.items]
        command = cluster.start("take", "q/out", *how_many, "--timeout", chosen.timeout, "--cluster", address)
        times = [now() for _ in command.stdout or []]
        ending = finish(command, 60)
        gap = max((later - earlier for earlier, later in zip(times, times[1:])), default=0)
        left = cluster.call("inspect", {"connector": "q", "limit": 1}).check().body["buffers"][0]["fill"]
        say(f"take exits with {ending.code}, and says {ending.err!r}. Its lines were at most {gap:.2f} s apart.")
        return len(times) == chosen.items, f"{len(times)} of {chosen.items} items were written; the queue holds {left}"


run(case)
