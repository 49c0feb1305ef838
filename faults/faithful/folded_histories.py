#!/usr/bin/env python3
"""The history of folded connectors is faithful through faults, changes, an upgrade from `--old`, or a restore."""

import random
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from harness.cluster import Cluster, Verdict, background, now, options, require, run, say
from harness.folded_load import SETTLED, SHAPES, Client, deploy, judge, placement
from harness.folded_streams import Streamer
from harness.upgrading import Upgrading

WAYS = "faults", "changes", "upgrade", "restore"
given = options(way=WAYS, old="", seconds=45, servers=3, keep="", calm=False, streams=0.0)


def clients_of(c: Cluster) -> list[Client]:
    ports = [port for each in [background(partial(deploy, c, name)) for name in SHAPES] for port in each.result()]
    names = [(port, name) for port in ports for name in ("xy" if port.endswith("[1][1]") else "x")]
    says_done = given.way != "restore"
    return [(Streamer if random.random() < given.streams else Client)(c, *each, says_done) for each in names]


@contextmanager
def load(clients: list[Client]) -> Iterator[threading.Event]:
    stop = threading.Event()
    busy = [background(partial(client.work, stop)) for client in clients]
    try:
        yield stop
    finally:
        stop.set()
    for work in busy:
        work.result()


def verdict(c: Cluster, clients: list[Client], wrong: list[str]) -> Verdict:
    for work in [background(client.finish) for client in clients]:
        work.result()
    wrong += judge(c, [line for client in clients for line in client.lines], Path(given.keep or c.root / "kept"))
    return not wrong, "\n".join([*wrong[:12], f"{len(wrong)} wrong"])


def change(c: Cluster, stop: threading.Event) -> None:
    forms = {name: c.call("describe", {"connector": name}).check().body["connector"] for name in SHAPES}
    while not stop.wait(0.3):
        name, via = random.choice(list(SHAPES)), random.randrange(c.size)
        sites = random.choice(["", "abc", "bca", "cab", "cba", "aab", "bcb"])
        body = {"name": name, "connector": forms[name], "placement": placement(name, sites) if sites else []}
        say("change", name, sites, c.call("deploy", body | {"confirm": True}, via).status)
        if not sites:
            say("move", name, c.call("move", {"connector": name, "to": random.choice(c.servers).id}, via).status)


def disturb(c: Cluster, seconds: float, faults: str = "kill kill pause pause cut cut all") -> None:
    end = now() + seconds
    while now() < end:
        time.sleep(random.uniform(2, 4))
        if not given.calm:
            say("fault", fault := random.choice(faults.split()), server := random.randrange(c.size), now())
            c.interrupt(fault, server, random.uniform(0.3, 2.5))
            c.await_health()


def faults() -> Verdict:
    with Cluster(given.servers, faults=True) as c:
        with load(clients := clients_of(c)) as stop:
            changes = [background(partial(change, c, stop))] if given.way == "changes" else []
            disturb(c, given.seconds)
        for work in changes:
            work.result()
        return verdict(c, clients, [])


def upgrade() -> Verdict:
    with Upgrading(given.old) as c:
        c.start_all()
        with load(clients := clients_of(c)):
            time.sleep(random.uniform(8, 12))
            c.crash_and_upgrade()
            say("killed at", now(), "after", sum(client.seq - 1 for client in clients), "operations")
            if not given.calm:
                c.launch_all()
                time.sleep(random.uniform(3, 8))
                c.kill_everything()
            c.start_all()
            require(c.settles(), c.states())
            time.sleep(10)
        return verdict(c, clients, [])


def rewind(client: Client, began: int, ended: int) -> list[str]:
    """Cuts its history back to the backup, and repeats the last operations that this holds."""
    connector, name = client.port.split("/")
    ports = client.cluster.call("inspect", {"connector": connector}).check().body["ports"]
    known = [each for port in ports if port["name"] == name for each in port["clients"]]
    client.seq = next((each["nextSeq"] for each in known if each["client"] == client.name), 1)
    least = max((e["seq"] for e in client.lines if e.get("outcome") in SETTLED and e["answeredNs"] < began), default=0)
    most = max(e["seq"] for e in client.lines if e["sentNs"] < ended)
    client.lines = [line for line in client.lines if line["seq"] < client.seq]
    for seq in range(max(1, client.seq - 25), client.seq):
        client.insist(seq, 100)
    return [] if least < client.seq <= most + 1 else [f"{client.port} is at {client.seq}, outside {least} to {most}"]


def restore() -> Verdict:
    with Cluster(faults=True) as old:
        with load(clients := clients_of(old)):
            time.sleep(6)
            trouble = background(partial(disturb, old, 6, "kill pause cut"))
            time.sleep(random.uniform(1, 3))
            began = time.monotonic_ns()
            say(old.cli("backup", old.root / "backup").check().last_line)
            ended = time.monotonic_ns()
            say("backup from", began / 1e9, "to", ended / 1e9)
            trouble.result()
        old.kill_everything()
        with Cluster(given.servers, faults=True) as new:
            say(new.cli("restore", old.root / "backup").check().last_line)
            for client in clients:
                client.cluster = new
            rewinding = [background(partial(rewind, client, began, ended)) for client in clients]
            wrong = [each for work in rewinding for each in work.result()]
            with load(clients):
                time.sleep(6)
            return verdict(new, clients, wrong)


run({"upgrade": upgrade, "restore": restore}.get(given.way, faults))
