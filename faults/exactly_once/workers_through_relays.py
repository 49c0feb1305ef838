#!/usr/bin/env python3
"""Clients behind a load balancer use a `delay`, a `join` and a `jobs` whose items go to disk, with a worker in each
library. Servers are killed, wiped and paused during moves, changes and `dead retry`, and workers are paused and killed.
Every item leaves once and whole, in the promised order and not early. No ticket is given twice, and an attempt
is given again only if it is a retry whose lease ran out."""

import json
import random
import shutil
import signal
import subprocess
import time
from collections import defaultdict
from functools import partial
from itertools import pairwise
from operator import itemgetter

from harness import services
from harness.cluster import Json, Verdict, background, options, require, run, say, until
from harness.hidden_servers import Hidden

BODY = """(a, b, left, right, both, late, in, work, result, out) {
  delay<"8s", ROOM>(a, b)
  join<"value.key", "15s", ROOM>(left, right, paired, late)
  filter<"value.key % 40 != BAD || value.missing">(paired, both)
  jobs<"value.key", "3s", 3, ROOM>(in, work, result, good, bad)
  sync(good, out) sync(bad, out)
}"""
LOAD = """import itertools, json, random, sys, threading, time, tidelock
cluster, lock, over = tidelock.connect(connect_timeout=60), threading.Lock(), threading.Event()
def note(port, value, at, outcome="Completed"):
    with lock:
        print(json.dumps({"port": port, "value": value, "at": at, "outcome": outcome}))
def load(n):
    return f"{n:08}" * (40_000 if n % 197 == 0 else 10 if n % 5 == 0 else 3000)
def checked(found):
    return found | {"load": found["load"] == load(found["n"])} if "load" in found else found
def write(port, first, keys):
    writer, numbers = cluster.writer(port, "writer"), itertools.count(first)
    while not over.wait(0.25):
        at, items = time.monotonic(), [{"n": next(numbers), "key": random.randrange(keys)} for _ in range(25)]
        for item, put in [(item, writer.submit(item | {"load": load(item["n"])})) for item in items]:
            note(port, item | {"load": True}, at, type(put.result()).__name__)
    note("written", port, 0)
def read(port):
    for taken in (reader := cluster.reader(port, "reader", window=64)):
        note(port, json.loads(taken.item.text(), object_hook=checked), time.monotonic())
        reader.acknowledge(taken.seq)
for place, (port, keys) in enumerate({"a": 1, "left": 2000, "right": 2000, "in": 1500}.items()):
    threading.Thread(target=write, args=("c/" + port, place * 10**6, keys)).start()
for port in "b", "both", "late", "out":
    threading.Thread(target=read, args=("c/" + port,)).start()
sys.stdin.readline()
over.set()
sys.stdin.readline()"""
WORKERS = {
    "java": """Tidelock.connect().worker("c/work", "c/result", 20, job -> {
System.out.println(job.ticket() + " " + job.attempt());
if (Math.random() < 0.4) throw new RetryLater(job.ticket(), Duration.ofSeconds(6));
return Payload.json('"' + job.ticket() + '"'); }).await();""",
    "python": """import os, random, time, tidelock
def handle(job):
    os.write(1, f"{job.ticket} {job.attempt}\\n".encode())
    time.sleep(4 * (random.random() < 0.02))
    return job.ticket
tidelock.connect(connect_timeout=60).worker("c/work", "c/result", handle, concurrency=20).wait()""",
    "typescript": """import { connect } from "tidelock";
await connect().worker("c/work", "c/result", (job) => {
console.log(`${job.ticket} ${job.attempt}`);
if (Math.random() < 0.4) throw new Error(job.ticket);
return job.ticket; }, { concurrency: 20 });""",
}


def broken_promises(log: dict[str, list[Json]], attempts: list[list[str]]) -> list[str]:
    def values(*ports: str) -> list[Json]:
        return [event["value"] for port in ports for event in log[f"c/{port}"]]

    def same(*sides: list[Json]) -> bool:
        return len({json.dumps(sorted(side, key=itemgetter("n"))) for side in sides}) == 1

    sent = {event["value"]["n"]: event["at"] for port in ("a", "left", "right") for event in log[f"c/{port}"]}
    members = [(group["key"], item) for group in values("both", "late") for item in group["items"] if item]
    late = [(item["n"], event["at"]) for event in log["c/late"] for item in event["value"]["items"] if item]
    ends = sorted((end["job"] for end in values("out")), key=itemgetter("key"))
    highest = {ticket.split("-")[0]: n for ticket, n in sorted(attempts, key=lambda attempt: attempt[1])}
    last = {ticket for ticket, n in attempts if highest[ticket.split("-")[0]] == n}
    # The top bit of a ticket's middle part says that the lease before it ran out.
    fresh = [(ticket.split("-")[0], n) for ticket, n in attempts if n == "1" or ticket.split("-")[1] < "8"]
    checks = {
        "puts complete": all(event["outcome"] == "Completed" for events in log.values() for event in events),
        "the delay keeps items and order": values("a") == values("b"),
        "no item is early": all(event["at"] >= sent.get(event["value"]["n"], 0) + 8 for event in log["c/b"]),
        "items leave the join once": same(values("left", "right"), [item for _, item in members]),
        "groups are right": all(key == item["key"] for key, item in members) and len(late) == len(log["c/late"]),
        "no group is early": all(at >= sent.get(number, 0) + 15 for number, at in late),
        "jobs leave once": same(values("in"), ends),
        "a key's jobs leave in order": all(a["key"] != b["key"] or a["n"] < b["n"] for a, b in pairwise(ends)),
        "tickets are given once": len({ticket for ticket, _ in attempts}) == len(attempts),
        "attempts are given once, unless they lapse": len(set(fresh)) == len(fresh),
        "the last attempt counts": {end["value"] for end in values("out") if "value" in end} <= last,
        "jobs get all tries": all("value" in end or len(end["errors"]) == 3 for end in values("out")),
    }
    return [promise for promise, kept in checks.items() if not kept]


def case() -> Verdict:
    args = options(seed=1, rounds=6)
    dice = random.Random(args.seed)
    with Hidden() as c, open(c.root / "record", "a") as record, open(c.root / "attempts", "a") as attempts:

        def deploy(version: int) -> str:
            rules = ",".join(f'{{nodes: "{node}", site: {dice.choice("abc")}}}' for node in ("result", "both", "*"))
            body = BODY.replace("ROOM", str(100_000 + version)).replace("BAD", str(version))
            changed = c.try_deploy("c", body, "--yes", rules=f"[{rules}]")
            return f"{changed.text.splitlines()[0]}; {c.cli('dead', 'retry', 'c', '--all').last_line}"

        def move() -> str:
            return c.cli("move", "c", "--to", dice.choice(c.servers).id).last_line

        def start_worker(language: str) -> subprocess.Popen[str]:
            return services.start(c, commands[language], addresses=gateway, stdout=attempts, stderr=None)

        def review() -> tuple[list[str], dict[str, int]]:
            log = defaultdict[str, list[Json]](list)
            for event in map(json.loads, (c.root / "record").read_text().split("\n")[:-1]):
                log[event["port"]].append(event)
            wrong = broken_promises(log, [line.split() for line in (c.root / "attempts").read_text().splitlines()])
            return wrong + ["writers finish"] * (len(log["written"]) < 4), {port: len(log[port]) for port in log}

        say(deploy(0))
        gateway = c.forward([0, 1, 2])
        load = services.start(c, [services.python(), "-uc", LOAD], addresses=gateway, stdout=record, stderr=None)
        commands = {language: services.command(c, language, source) for language, source in WORKERS.items()}
        workers = {language: start_worker(language) for language in WORKERS}
        c.heap = "256m"  # Servers come back with less than they had.
        time.sleep(15)
        for version in range(1, args.rounds + 1):
            language, server = services.LANGUAGES[version % 3], dice.randrange(3)
            fault, delay = ("kill", "wipe", "pause")[(version + args.seed) % 3], dice.uniform(2, 8)
            workers[language].send_signal(signal.SIGSTOP)
            change = background(partial(deploy, version)) if version % 2 else background(move)
            time.sleep(delay)
            if fault == "pause":
                c._signal(server, signal.SIGSTOP)
                time.sleep(12)
                c._signal(server, signal.SIGCONT)
            else:
                c.stop(server, "kill")
                if fault == "wipe":
                    shutil.rmtree(c.servers[server].data)
                c.begin(server)
            say(fault, c.servers[server].id, change.result(240))
            require(until(partial(c.ready, server), 120), "the server did not come back")
            c.await_health()
            workers[language].send_signal(signal.SIGCONT)
            if version % 4 == 0:
                workers[language].kill()
                workers[language] = start_worker(language)
        services.tell(load)
        say(deploy(40))
        until(lambda: not review()[0], 150, 3)
        wrong, counts = review()
        wrong += [f"the {language} worker goes on" for language, worker in workers.items() if worker.poll() is not None]
        wrong += ["servers live"] * bool(c.dead())
        c.explain_deaths()
        if wrong:
            say(c.cli("status").text, c.cli("why", "c/out").text)
    return not wrong, f"broken: {wrong}, in {counts}"


if __name__ == "__main__":
    run(case)
