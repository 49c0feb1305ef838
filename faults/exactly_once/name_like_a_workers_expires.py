#!/usr/bin/env python3
"""Clients that are no workers have names that begin as a worker's do. Their outcomes do not expire, and no repeat
fires twice, also after `forget`."""

import time
import uuid

from harness.cluster import QUEUE, Cluster, Verdict, options, run


def case() -> Verdict:
    options()
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        names = {kind: f"tmp-ephemeral-{uuid.uuid4()}" for kind in ("plain", "resumed", "forgotten")}
        for kind in "resumed", "forgotten":
            c.call("resume", {"port": "q/in", "client": names[kind]}).check()

        def put_all() -> list[int]:
            c.cli("put", "q/in", '"command"', "--client", "tmp-ephemeral-disk", "--seq", 1).check()
            return [c.put("q/in", name, 1, kind).status for kind, name in names.items()]

        first = put_all()
        c.call("forget", {"port": "q/in", "client": names["forgotten"]}).check()
        time.sleep(12)
        again = put_all()
        items = c.drain("q/out")[0]
    right = items == ["command", *names] and (first, again) == ([200, 200, 200], [200, 200, 412])
    return right, f"the puts got {first}, their repeats {again}, and the queue gave {items}"


if __name__ == "__main__":
    run(case)
