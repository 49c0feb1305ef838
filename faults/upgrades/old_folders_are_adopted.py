#!/usr/bin/env python3
"""Folders of an earlier release (`--old`, its launcher) that are all put back need only `adopt`, and get a new id."""

import gzip
import json

from harness.backups import VIEW, copy
from harness.cluster import QUEUE, Verdict, options, run, until
from harness.upgrading import Upgrading

ITEMS = [1, 2, 3]


def case() -> Verdict:
    with Upgrading(options(old="").old) as c:

        def cluster_id() -> object:
            return json.loads(gzip.decompress((c.servers[0].data / VIEW).read_bytes()))["catalog"]["clusterId"]

        c.start_all()
        c.deploy("q", QUEUE, "[{nodes: in, site: a}, {nodes: out, site: b}]")
        for item in ITEMS:
            c.put("q/in", "writer", item, item).check()
        c.crash_and_upgrade()
        former = cluster_id()
        for server in c.servers:
            copy(server.data, c.root / "copy")
            copy(c.root / "copy", server.data)
        c.launch_all()
        asked = until(lambda: "`adopt`" in "".join(c.waits()), 30)
        if (adoption := c.cli("adopt", "--yes")).code != 0:
            return False, adoption.last_line
        healthy = c.becomes_healthy(3, 40)
        items, renamed = c.drain("q/out")[0], cluster_id() != former
    return asked and healthy and renamed and items == ITEMS, f"{asked=} {healthy=} {renamed=} {items=}"


run(case)
