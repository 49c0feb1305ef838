#!/usr/bin/env python3
"""Each library's writer and reader outlive a return to an earlier state, at the same address.

Each passes item 1, the state is saved, and each passes item 2. After `restore` or `adopt`, both sessions must get
OTHER_CLUSTER. Opened again on the same connection, both go on at seq 2, and nothing else is in the queue.
"""

import shutil

from harness.backups import copy
from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import command, hear, start, tell

SERVICES = {
    "java": """
        var cluster = Tidelock.connect();
        var writer = cluster.writer("java/in", "w");
        var reader = cluster.reader("java/out", "r");
        for (int item = 1; item <= 3; item++) {
            if (item == 3) {
                try { System.out.println(writer.put(Payload.json("0"))); }
                catch (TidelockException e) { System.out.println(e.code()); }
                try { System.out.println(reader.take(Duration.ofSeconds(20))); }
                catch (TidelockException e) { System.out.println(e.code()); }
                writer = cluster.writer("java/in", "w");
                reader = cluster.reader("java/out", "r");
            }
            var put = writer.put(Payload.json("" + item));
            var taken = (Outcome.Completed) reader.take();
            reader.acknowledge(taken.seq());
            reader.saveDone().join();
            System.out.println(put.seq() + " " + taken.seq() + " " + taken.item().text());
            System.in.read();
        }""",
    "python": """
import sys, tidelock
cluster = tidelock.connect()
writer, reader = cluster.writer("python/in", "w"), cluster.reader("python/out", "r")
for item in 1, 2, 3:
    if item == 3:
        for call in lambda: writer.put(0), lambda: reader.take(20):
            try: print(call())
            except tidelock.TidelockError as e: print(e.code.name)
        writer, reader = cluster.writer("python/in", "w"), cluster.reader("python/out", "r")
    put, taken = writer.put(item), reader.take()
    reader.acknowledge(taken.seq)
    reader.save_done()
    print(put.seq, taken.seq, taken.item.text())
    sys.stdin.readline()
""",
    "typescript": """
import { connect } from "tidelock";
const cluster = connect();
const open = async () => [
  await cluster.writer("typescript/in", { client: "w" }), await cluster.reader("typescript/out", { client: "r" })];
let [writer, reader] = await open();
for (const item of [1, 2, 3]) {
  if (item === 3) {
    for (const call of [() => writer.put(0), () => reader.take({ timeoutMs: 20000 })]) {
      try { console.log(JSON.stringify(await call())); } catch (e) { console.log(e.code); }
    }
    [writer, reader] = await open();
  }
  const put = await writer.put(item), taken = await reader.take();
  reader.acknowledge(taken.seq);
  await reader.saveDone();
  console.log(`${put.seq} ${taken.seq} ${taken.item.text()}`);
  await new Promise((heard) => process.stdin.once("data", heard));
}""",
}
RIGHT = ["1 1 1", "2 2 2", "OTHER_CLUSTER", "OTHER_CLUSTER", "2 2 3"]


def save(c: Cluster, way: str) -> None:
    if way == "restore":
        c.cli("backup", c.root / "saved").check()
    else:
        c.down().check()
        copy(c.servers[0].data, c.root / "saved")
        c.up().check()


def go_back(c: Cluster, way: str) -> None:
    c.stop(0, "kill")
    if way == "restore":
        c.down().check()
        shutil.rmtree(c.dir)
        c.up("--servers", 1, "--port", c.servers[0].address.rpartition(":")[2]).check()
        c.cli("restore", c.root / "saved").check()
    else:
        copy(c.root / "saved", c.servers[0].data)
        c.up()
        c.cli("adopt", "--yes").check()
    c.await_health()


def case() -> Verdict:
    way = options(way=("restore", "adopt")).way
    with Cluster(1, heap="512m") as c:
        for language in SERVICES:
            c.deploy(language, QUEUE)
        services = {language: start(c, command(c, language, source)) for language, source in SERVICES.items()}
        said = {language: [hear(service)] for language, service in services.items()}
        for event, lines in (save, 1), (go_back, 3):
            event(c, way)
            for language, service in services.items():
                tell(service)
                said[language] += [hear(service) for _ in range(lines)]
        left = [item for language in SERVICES for item in c.drain(f"{language}/out")[0]]
    return all(lines == RIGHT for lines in said.values()) and not left, f"{said}; left in the queues: {left}"


run(case)
