#!/usr/bin/env python3
"""A server never deletes a copy of another history: it keeps the files, and reports records that the shard lacks
(docs/operations.md, "Copies that were set aside"). A read error that passes must not change that. Needs strace.

As in good_copy_returns_late.py --replaced, a queue with five copies acknowledges an item, and four disks go back to
before it. The fifth copy is replaced. Its server returns, but for its first 25 s each read of that copy's files
fails with EIO. The disk is then well, and the server restarts. The shard must stop, or the loss be reported.
With --control no read fails.
"""

import signal
import subprocess
import time

from harness.backups import SEEDS, BackedUp
from harness.cluster import QUEUE, Json, Verdict, options, require, run, say, until


def shard_of_queue(c: BackedUp) -> Json:
    status = c.status()
    ids = [fragment["shard"] for connector in status.get("connectors", []) for fragment in connector["fragments"]]
    return next((shard for shard in status.get("shards", []) if shard["id"] in ids), {})


def case() -> Verdict:
    chosen = options(control=False)
    with BackedUp(heap="200m") as c:

        def launch(servers: list[int]) -> None:
            for server in servers:
                c.launch(
                    server, SEEDS, "--machine", f"m{server}", "--copies", 5, "--expect", 6, "--replace-after", "8s"
                )

        launch(list(range(6)))
        require(c.becomes_healthy(6, 150), c.waits())
        c.deploy("q", QUEUE, c.site_of(0))
        c.put("q/in", "writer", 1, "earlier").check()
        shard = shard_of_queue(c)
        good = c.index(name := max(shard["copies"]))
        part = f"groups/shard-{shard['id']}"
        c.back_up("before")
        c.put("q/in", "writer", 2, "lost").check()
        time.sleep(3)  # A copy saves what it knows to be committed twice a second.
        c.stop_all(signal.SIGKILL)
        for server in c.others(good):
            c.roll_back("before", server, part)
        launch(c.others(good))
        c.insist(0, "put", "q/in", value="meanwhile")
        require(until(lambda: name not in shard_of_queue(c).get("copies", [name]), 150), "it was not replaced")

        files = [path for path in (c.servers[good].data / part).rglob("*") if path.is_file()]
        launch([good])
        if not chosen.control:
            reads = "read,pread64"
            words = [
                "strace",
                "-fqq",
                "-o",
                str(c.root / "trace"),
                "-e",
                f"trace={reads}",
                "-e",
                f"inject={reads}:error=EIO",
            ]
            with subprocess.Popen([*words, *[f"-P{path}" for path in files], "-p", str(c.servers[good].pid)]) as disk:
                try:
                    until(lambda: c.status(good).get("shards"), 120)
                    time.sleep(25)
                    require(disk.poll() is None, "strace has ended")
                finally:
                    disk.terminate()
            require("INJECTED" in (c.root / "trace").read_text(), "no read failed")
            c.stop(good)
            launch([good])

        def is_noticed() -> bool:
            stopped = "`recover`" in (shard_of_queue(c).get("waitingFor") or "")
            return stopped or any("q" in copy["connectors"] for copy in c.status().get("setAside", []))

        noticed = until(is_noticed, 45)
        say(
            *[line for line in c.servers[good].log.read_text().splitlines() if f"shard {shard['id']}" in line][-12:],
            sep="\n",
        )
        if noticed:
            return True, "the loss is noticed"
        holds = any(b'"lost"' in path.read_bytes() for path in c.servers[good].data.rglob("*") if path.is_file())
        check = c.cli("status", "--check").code
        items = c.drain("q/out", patience=5)[0]
    return (
        False,
        f"the queue gives {items}; `status --check` exits with {check}; a file of {name} has the item: {holds}",
    )


if __name__ == "__main__":
    run(case)
