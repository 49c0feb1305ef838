#!/usr/bin/env python3
"""Failures of a cluster at three sites, with a checked queue on each shard and two connectors that are cut.

A shard that needs a server which never returns waits, since no disk is trusted to be current. If queues are still
stopped after `--patience`, the script runs `recover --all`, and they must then work. It must name each queue that lost
an item. After a power cut two copies of every shard are intact, so it must say that nothing was lost, and be right.

What the number of `--copies` promises to ride out must need no operator.

power_cut            All servers lose power, and one never returns. `power_cut_site`: a site never returns.
                     With `--catalog`, that one has a copy of the catalog.
site_then_server     A site is lost, and `--gap` seconds later one more server.
site_then_reboot     A site is lost, and `--gap` seconds later one more server loses power and returns.
server_then_site     A server is lost, and `--gap` seconds later another site loses power and returns.
site_then_site       A site is lost, and `--gap` seconds later another site loses power and returns.
two_servers          Two of the catalog's servers are lost at once. `site`: a site is.
server_then_disk     A server is lost, and `--gap` seconds later another returns with an old disk, and then with none.
convert              The cluster goes to the other number of copies and back, and a server restarts during each.
one_way              Four one-way or partial partitions in turn."""

import hashlib
import json
import shutil
import subprocess
import threading
import time
from itertools import count
from pathlib import Path

from harness.cluster import Cluster, Verdict, background, now, options, require, run, say, spawn, until
from harness.sites import Sites, pins

QUEUE = "(in, out) { fifo<1000000>(in, out) }"
CUT = "(in, out) { sync(in, x) fifo<1000000>(x, out) }"
WAYS = "power_cut power_cut_site site_then_server site_then_reboot server_then_site site_then_site one_way".split()
WAYS += "two_servers site server_then_disk convert".split()
UNAIDED = {
    3: {"site", "site_then_reboot", "server_then_site", "convert", "one_way"},
    5: {"site", "two_servers", "server_then_disk", "power_cut", "convert", "one_way"},
}


class Stream:
    """A writer and a slower reader, which repeat each request until it completes."""

    def __init__(self, c: Cluster, name: str) -> None:
        self.c, self.name, self.acknowledged = c, name, 0
        self.taken: list[object] = []
        self.last, self.longest, self.over = now(), 0.0, threading.Event()
        self.via = 0
        self._writer = background(self._write)
        self._reader = background(self._read)

    def _complete(self, method: str, port: str, seq: int, **more: object) -> object:
        body = {"port": f"{self.name}/{port}", "client": "c", "seq": seq, "done": seq - 1, "timeoutMs": 3_600_000}
        for via in count(self.via):
            if (answer := self.c.call(method, body | more, via % self.c.size, 3)).ok:
                self.via = via
                return answer.value
            if answer.status not in (0, 503):
                say(self.name, method, seq, answer)
                time.sleep(2)
            time.sleep(0.05)
        return None

    def _write(self) -> None:
        while not self.over.is_set():
            self._complete("put", "in", self.acknowledged + 1, value=self.acknowledged + 1)
            self.acknowledged += 1
            self.longest, self.last = max(self.longest, now() - self.last), now()
            time.sleep(0.04)

    def _read(self) -> None:
        while not self._writer.done() or len(self.taken) < self.acknowledged:
            if len(self.taken) < self.acknowledged - (0 if self.over.is_set() else 20):
                self.taken.append(self._complete("take", "out", len(self.taken) + 1))
            else:
                time.sleep(0.03)

    def stopped(self) -> bool:
        return now() - self.last > 5

    def intact(self) -> bool:
        self.over.set()
        return until(self._reader.done, 20) and self.taken == list(range(1, self.acknowledged + 1))


class Machines:
    """Cuts the power of single servers, and starts them again with their own options."""

    def __init__(self, c: Cluster) -> None:
        self.c = c
        lines = [Path(f"/proc/{server.pid}/cmdline").read_text().split("\0")[:-1] for server in c.servers]
        self._options = [words[words.index("server") :] for words in lines]

    def off(self, servers: list[int]) -> None:
        for server in servers:
            self.c.fail("kill", server)
        require(until(lambda: all(map(self.c._gone, servers)), 30, 0.02), "a server did not stop")
        for server in servers:
            prefix = hashlib.sha256(str(self.c.servers[server].data / "groups").encode()).hexdigest()
            for witness in Path("/dev/shm").glob(f"tidelock-*/{prefix}-*"):
                witness.unlink()

    def on(self, servers: list[int]) -> None:
        env = {"TIDELOCK_SERVERS_PER_MACHINE": str(self.c.size), "TIDELOCK_LOCAL_CLUSTER": "1"}
        for server in servers:
            with self.c.servers[server].log.open("a") as log:
                child: subprocess.Popen[str] = spawn(
                    *self._options[server], heap=self.c.heap, env=env, stdout=log, stderr=log
                )
            self.c._children.append(child)
            self.c.servers[server] = self.c.servers[server]._replace(pid=child.pid)


def case() -> Verdict:
    args = options(way=tuple(WAYS), servers=9, gap=8.0, replace_after=20, patience=60, catalog=False, copies=3)
    how = "--rtt", "a-b=4ms,a-c=10ms,b-c=12ms", f"--server-option=--replace-after={args.replace_after}s"
    with Sites(*how, "--copies", str(args.copies), size=args.servers, heap="384m") as c:
        site = {name: [n for n, server in enumerate(c.servers) if server.site == name] for name in "abc"}
        c.deploy("split", QUEUE, pins(a="in", b="out"))
        c.deploy("cut", CUT, pins(a="in", b="x out"))
        c.deploy("q0", QUEUE)
        compiled = c.call("describe", {"connector": "q0"}).check().body["connector"]
        c.call("balancer", {"on": False}).check()
        for n, server in enumerate(c.servers):
            c.call("deploy", {"name": f"q{n}", "connector": compiled}).check()
            c.call("move", {"connector": f"q{n}", "to": server.id}).check()
        c.await_health()
        status = c.call("status", {}).body
        say("copies:", *("+".join(shard["copies"]) for shard in [status["catalog"], *status["shards"]]))
        streams = [Stream(c, name) for name in ["split", "cut", *(f"q{n}" for n in range(c.size))]]
        machines, via = Machines(c), site["b"][-1]

        def report(label: str) -> list[str]:
            stopped = [stream.name for stream in streams if stream.stopped()]
            waits = {stream.name: round(max(stream.longest, now() - stream.last), 1) for stream in streams}
            c._hang_up(via)
            status = c.call("status", {}, via).body
            say(f"{label}: stopped {stopped}; {status.get('unavailable')} shards unavailable,", end(status, waits))
            for stream in streams:
                stream.longest = 0
            return stopped

        time.sleep(8)
        report("calm")
        if args.way == "one_way":
            for sides in ("a", "b,c", "--one-way"), ("b,c", "a", "--one-way"), ("a", "b", "--one-way"), ("a", "b"):
                c.cli("fault", "partition", *sides, "--dir", c.dir).check()
                time.sleep(15)
                report(f"partition {sides}")
                c.heal()
                time.sleep(10)
                report("healed")
        elif args.way == "convert":
            for copies in 8 - args.copies, args.copies:
                convert(c, machines, copies)
                report(f"with {copies} copies")
        elif args.way == "site":
            machines.off(site["c"])
        elif args.way == "two_servers":
            two = [n for n, server in enumerate(c.servers) if server.id in status["catalog"]["copies"] and n != via]
            machines.off(two[:2])
        elif args.way == "server_then_disk":
            spoil(c, machines, site["c"][0], site["a"][0], args.gap)
        elif args.way.startswith("power_cut"):
            gone = site["c"] if args.way.endswith("site") else [site["c"][0 if args.catalog else -1]]
            machines.off(list(range(c.size)))
            machines.on([n for n in range(c.size) if n not in gone])
        else:
            machines.off(site["c"] if args.way.startswith("site") else site["c"][-1:])
            time.sleep(args.gap)
            report("after the first fault")
            second = site["a"] if args.way.endswith("site") else site["a"][-1:]
            machines.off(second)
            if args.way != "site_then_server":
                machines.on(second)
        began = now()
        time.sleep(6)
        until(lambda: not any(stream.stopped() for stream in streams), args.patience - 6)
        took = now() - began
        verdict = {"connectors": [], "message": ""}
        if stopped := report(f"after {took:.0f} s"):
            status = c.call("status", {}, via).body
            for shard in [status["catalog"], *status["shards"]]:
                say(f"  shard {shard['id']} {shard['copies']}: {shard['waitingFor']}")
            began = now()
            recovered = c.cli("recover", "--all", "--yes", "--json", "--cluster", c.servers[via].address).check()
            verdict = json.loads(recovered.out)
            say(verdict["message"])
            until(lambda: not any(stream.stopped() for stream in streams), 60)
            stopped = report(f"{now() - began:.0f} s after recover")
        for stream in streams:
            stream.over.set()
        spoilt = [stream.name for stream in streams if not stream.intact()]
        for stream in streams:
            if stream.name in spoilt:
                odd = [(n, item) for n, item in enumerate(stream.taken, 1) if n != item][:3]
                say(f"{stream.name}: {stream.acknowledged} acknowledged, {len(stream.taken)} taken, {odd}")
        machines.off([n for n in range(c.size) if c.alive(n)])
    named = set(verdict["connectors"])
    true = set(spoilt) <= named and not (args.way.startswith("power_cut") and "may have" in verdict["message"])
    figure = f"{len(stopped)} connectors stand still, {len(spoilt)} lost items, and recover named {len(named)}"
    aided = bool(verdict["message"]) and args.way in UNAIDED[args.copies]
    return not stopped and true and not aided, figure + (", which needed an operator" if aided else "")


def convert(c: Cluster, machines: Machines, copies: int) -> None:
    c.call("copies", {"copies": copies}).check()
    machines.off([0])
    machines.on([0])
    require(until(lambda: c.call("copies", {}, 1).body.get("converting") == 0, 120), "the conversion does not end")
    c.await_health()
    status = c.call("status", {}, 1).body
    sites = {server.id: server.site for server in c.servers}
    for shard in status["catalog"], *status["shards"]:
        require(len(shard["copies"]) == status["copies"] == copies, f"shard {shard} does not have {copies} copies")
        say(f"  shard {shard['id']} is at", *sorted(sites[server] for server in shard["copies"]))


def spoil(c: Cluster, machines: Machines, dead: int, spoilt: int, gap: float) -> None:
    data = c.servers[spoilt].data
    backup = data.with_name("backup")
    machines.off([spoilt])
    shutil.copytree(data, backup)
    machines.on([spoilt])
    c.await_health()
    machines.off([dead])
    for old in True, False:
        time.sleep(gap)
        machines.off([spoilt])
        shutil.rmtree(data)
        if old:
            backup.rename(data)
        machines.on([spoilt])
        require(until(lambda: c.ready(spoilt), 60), "the server does not catch up")


def end(status: dict[str, object], waits: dict[str, float]) -> str:
    return f"{status.get('underReplicated')} under-replicated; longest waits in s {waits}"


if __name__ == "__main__":
    run(case)
