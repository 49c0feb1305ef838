#!/usr/bin/env python3
"""A new division changes all partitions or none, also if a disk has no room for it. Needs root, for a small volume.

docs/partitions.md: "It pauses all partitions, looks again, and replaces them all or none."
docs/operations.md: after a refused change "the old connector then runs on".

Four empty partitions on one server have a history of a few MB each. Another of the four servers has only 200 MiB of
disk free, which is within its reserve. A deploy asks for six partitions. Afterwards either four or six must run,
and a put of any key must get an outcome.
--control leaves that disk with room."""

import json
import os
import shutil

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say
from harness.volumes import own_volume

FREE_BYTES = 200 << 20
KEYS = 40


def running(c: Cluster) -> list[str]:
    return [f"{row['name']} of {row['partition']['count']}" for row in c.call("status", {}).body["connectors"]]


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(4, "384m") as c, own_volume(c, 3, 900) as volume:
        c.try_deploy("q", QUEUE, "--history", "1d", "--partitions", 4, "--key", "id").check()
        c.cli("move", "q", "--to", "s1").check()
        c.cli("move", "q", "--release").check()
        lines = "".join(json.dumps({"id": n, "pad": os.urandom(50_000).hex()}) + "\n" for n in range(200))
        c.cli("put", "q/in", feed=lines).check()
        c.cli("take", "q/out", "--count", 200).check()
        if not control:
            with open(volume / "other-files", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(volume).free - FREE_BYTES)
            c.cli("status")
        result = c.try_deploy("q", QUEUE, "--history", "1d", "--partitions", 6, "--key", "id", "--yes")
        say(f"deploy exits with {result.code}: {result.last_line}")
        say("running:", rows := running(c))
        failed = 0
        for key in range(KEYS):
            answer = c.put("q/in", f"w{key}", 1, {"id": key})
            if answer.status == 421:
                answer = c.put(answer.body["port"], f"w{key}", 1, {"id": key}, timeoutMs=3000)
            if answer.status not in (200, 409) and (failed := failed + 1) == 1:
                say("a put:", answer)
        say("status --check exits with", c.cli("status", "--check").code)
    whole = len(rows) == (6 if result.code == 0 else 4) and all(row.endswith(f"of {len(rows)}") for row in rows)
    return (
        whole and not failed,
        f"after exit code {result.code}, {len(rows)} partitions run, and {failed} of {KEYS} puts find no port",
    )


if __name__ == "__main__":
    run(case)
