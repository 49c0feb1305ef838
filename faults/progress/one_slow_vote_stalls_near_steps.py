#!/usr/bin/env python3
"""A step within one shard waits for no part that it does not need, and not for a fault that is long over.

`in` and `out1` are on one shard, and their clients ask again at once. `far` goes to `out1` and `out2`, whose reader
comes every `--every` seconds. `rare`, at a third site, puts one item at the start and is then idle. Once all is healthy
again, no put at `in` may wait for 2 s. With `--control` that one put meets no fault, and its site is near.

disk:     every fsync takes `--millis` during that one put (needs gcc).
freeze:   all servers are paused for `--millis` during it, as when their host stalls.
distance: no fault. Its site is `--millis` away.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import Verdict, background, now, options, require, run, say
from harness.sites import Client, Sites, pins

BODY = "(far, rare, in, out1, out2) { sync(far, out1) sync(far, out2) sync(in, out1) sync(rare, out1) }"
SLOW_DISK = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
static int late(const char *name, int fd) {
    if (access(FLAG, F_OK) == 0) usleep(MILLIS * 1000);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}
int fsync(int fd) { return late("fsync", fd); }
int fdatasync(int fd) { return late("fdatasync", fd); }
"""


def slow_disks_while(flag: Path, millis: int) -> None:
    library = flag.with_suffix(".so")
    build = ["gcc", "-shared", "-fPIC", f'-DFLAG="{flag}"', f"-DMILLIS={millis}", "-o", str(library), "-xc", "-"]
    subprocess.run(build, input=SLOW_DISK, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)


def case() -> Verdict:
    args = options(way=("disk", "freeze", "distance"), millis=900, every=8.0, seconds=20, control=False)
    away = args.millis if args.way == "distance" and not args.control else 100 if args.way == "freeze" else 20
    with tempfile.TemporaryDirectory() as folder:
        flag = Path(folder) / "slow"
        if args.way == "disk":
            slow_disks_while(flag, args.millis)
        with Sites("--rtt", f"a-b=20ms,a-c={away}ms,b-c={away}ms") as cluster:
            for name in "warm", "feed":
                cluster.deploy(name, BODY, pins(a="far out2", b="in out1", c="rare"))
            for seq in range(1, 11):  # A vote that runs cold code on busy cores is slow enough by itself.
                for each in cluster.ask(1, "warm/out1", seq, 30), cluster.ask(2, "warm/rare", seq, 30, "warm"):
                    each.result().check()
            take = cluster.ask(1, "feed/out1", 1, 30)
            time.sleep(3)
            if args.way == "disk" and not args.control:
                flag.touch()
            asked = now()
            put = cluster.ask(2, "feed/rare", 1, 30, "once")
            if args.way == "freeze" and not args.control:
                time.sleep(0.15)
                for number in signal.SIGSTOP, signal.SIGCONT:
                    for server in cluster.servers:
                        os.kill(server.pid, number)
                    time.sleep(args.millis / 1000 if number == signal.SIGSTOP else 0)
            require(put.result().ok and take.result().ok, "the first step failed")
            say(f"the one put took {put.result().at - asked:.2f} s")
            flag.unlink(missing_ok=True)
            time.sleep(3)
            cluster.await_health()
            end = now() + args.seconds

            def serve(port: str, via: int, rest: float) -> list[float]:
                client = Client(cluster, f"feed/{port}", "c", via)
                waits: list[float] = []
                while (began := now()) < end - 0.5:
                    answer = client.take(end - began) if port.startswith("out") else client.put(1, end - began)
                    waits.append(answer.at - began)
                    time.sleep(max(0, min(rest, end - now())))
                return waits

            clients = ("in", 1, 0.01), ("out1", 1, 0.01), ("far", 0, 0.5), ("out2", 0, args.every)
            waits = [loop.result() for loop in [background(lambda c=c: serve(*c)) for c in clients]][0]
            say(f"{len(waits)} near puts; the long waits:", [round(wait, 1) for wait in waits if wait > 0.5])
    return max(waits) < 2, f"on a healthy cluster, the longest wait of a near put was {max(waits):.1f} s"


run(case)
