"""Runs of `take` that lose their cluster after they have written lines, and so must note those on their machine."""

import fcntl
import os
import signal
import sys
import termios
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from harness import cluster
from harness.cluster import QUEUE, Cluster, Verdict, require, say, until

PIPE_BYTES = 1 << 16


def is_full(pipe: int) -> bool:
    """But for the ends of its pages."""
    return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder) > PIPE_BYTES - 10_000


def interrupt_in_outage(c: Cluster, stopped: Iterable[int], *options: str) -> tuple[list[str], str]:
    """Takes 100 items into a slow pipe, stops those servers and sends Ctrl-C. Gives the lines, and what `take` said."""
    os.environ["XDG_STATE_HOME"] = str(c.root / "state")
    c.deploy("queue", QUEUE)
    c.cli("put", "queue/in", feed="".join(f'[{number}, "{"x" * 1000}"]\n' for number in range(100))).check()
    take = c.start("take", "queue/out", "--count", 100, *options)
    assert take.stdout and take.stderr
    first = os.read(pipe := take.stdout.fileno(), 1)
    require(until(lambda: is_full(pipe), 30), "take wrote too little")
    time.sleep(3)
    for server in stopped:
        c.stop(server)
    first += os.read(take.stdout.fileno(), 20_000)
    time.sleep(1)
    require(until(lambda: is_full(pipe), 30), "take wrote no more")
    take.send_signal(signal.SIGINT)
    take.wait(30)
    lines = (first.decode() + take.stdout.read()).splitlines()
    say(told := take.stderr.read().strip())
    return lines, told


def take_through_upgrade(upgraded: bool, meanwhile: Callable[[], None] = lambda: None) -> Verdict:
    """The server is that of RELEASE until its outage, unless it is `upgraded` already. No line may come twice."""
    new = cluster.TIDELOCK
    os.environ["TIDELOCK_NO_BUILD"] = "1"
    cluster.TIDELOCK = new if upgraded else Path(os.environ["RELEASE"], "bin/tidelock")
    with Cluster(1) as c:
        os.environ["XDG_STATE_HOME"] = str(c.root / "state")
        c.deploy("q", QUEUE)
        cluster.TIDELOCK = new
        c.cli("put", "q/in", feed="".join(f'[{number},"{"x" * 30_000}"]\n' for number in range(39))).check()
        take = c.start("take", "q/out", "--client", "billing", "--count", 39, "--timeout", "30s")
        assert take.stdout and take.stderr
        written = [take.stdout.readline() for _ in range(28)]
        c.stop(0)
        written += take.stdout.readlines()
        say(f"take wrote {len(written)} lines, exits with {take.wait()} and says:", said := take.stderr.read())
        require("skips the lines" in said, "done was saved")
        meanwhile()
        c.up().check()
        again = c.cli("take", "q/out", "--client", "billing", "--follow", "--timeout", "2s").check().out
    repeated = set(written) & set(again.splitlines(keepends=True))
    return not repeated, f"{len(repeated)} lines were written twice"
