#!/usr/bin/env python3
"""An earlier release's libraries work with these servers, and these libraries with its servers.

A named reader waits behind a `lossy`, and must get an item. One named writer has a high put saved and closes, and
another is killed. The first put must never fire, and the second only if both sides know `stay`. `--old` is the folder
of a built release, and `--side` says what comes from there."""

import os
import time
from pathlib import Path

from harness import cluster as library
from harness import services
from harness.cluster import Cluster, Verdict, options, require, run

SERVICES = {
    "python": """import sys, threading, tidelock
cluster = tidelock.connect()
if sys.argv[1] == "read":
    reader = cluster.reader("c/out", "reader")
    threading.Timer(1, print, ["waiting"]).start()
    print(reader.take(timeout=30).item.text())
else:
    writer = cluster.writer("c/high", sys.argv[1])
    writer.submit(sys.argv[1])
    input("waiting\\n")
    writer.close()
    print("closed")""",
    "java": """var cluster = Tidelock.connect();
if (args[0].equals("read")) {
    var take = cluster.reader("c/out", "reader").takeAsync(Duration.ofSeconds(30));
    System.out.println("waiting");
    System.out.println(((Outcome.Completed) take.join()).item().text());
} else {
    var writer = cluster.writer("c/high", args[0]);
    writer.putAsync(Payload.json('"' + args[0] + '"'));
    System.out.println("waiting");
    System.in.read();
    writer.close();
    System.out.println("closed");
}""",
}


def case() -> Verdict:
    args = options(old="", side=("library", "servers", "neither"), language=tuple(SERVICES))
    require(args.old, "give --old")
    old = Path(args.old).absolute()
    if args.side == "servers":
        library.TIDELOCK = old / "bin/tidelock"
    with Cluster(1, heap="512m") as c:
        c.deploy("c", "(in, out, high, low, merged) { lossy(in, out) prioritymerger(high, low, merged) }")
        words = services.command(c, args.language, SERVICES[args.language])
        if args.side == "library":
            os.environ["PYTHONPATH"] = str(old / "clients/python/src")
            words = [f"{old}/cli/target/lib/*" if str(word).endswith("/lib/*") else word for word in words]
        reader, closed, killed = (services.start(c, words, role) for role in ("read", "closed", "killed"))
        for service in reader, closed, killed:
            services.hear(service)
        time.sleep(2)
        c.put("c/in", "writer", 1, "item").check()
        item = services.hear(reader)
        print(file=closed.stdin, flush=True)
        services.hear(closed)
        killed.kill()
        time.sleep(2)
        fired = [take.value for seq in (1, 2) if (take := c.take("c/merged", "r", seq, timeoutMs=300)).ok]
    stayed = ["killed"] if args.side == "neither" else []
    return item == '"item"' and fired == stayed, f"the reader got {item}, and these puts fired: {fired}"


if __name__ == "__main__":
    run(case)
