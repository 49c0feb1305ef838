#!/usr/bin/env python3
"""A connector that 0.6.0, whose bin/tidelock is `--old`, has placed unsafely is placed anew after the upgrade, with
all that it holds. It has a mesh at a `cancellablejobs`, and a split buffer behind a bag that sorts its items.
Afterwards each cancel finds the job that was acknowledged before it.
"""

import json
from itertools import combinations
from pathlib import Path

from harness import cluster as library
from harness.cluster import Verdict, options, require, run, until
from harness.sites import Client, Sites

SITES = "abcd"
ROUNDS = 20
GATES = " ".join(
    f"xrouter(gate[{n}], to{n}[1..2]) sync(to{n}[1], yard[{n}]) sync(to{n}[2], yard[{n % 4 + 1}])" for n in range(1, 5)
)
YARDS = f"""(gate[1..4], yard[2..4], cancel, work, result, out, cancelled) {{
  {GATES} cancellablejobs<"value.id", "1h", 3, 1000>(yard[1], work, result, out, out, cancel, cancelled) }}"""
SORTED = """(request, far, near) { bag<100>(request, x)
  filter<"value > 0">(x, f) fifo<2>(f, far) filter<"value <= 0">(x, n) fifo<100>(n, near) }"""


def rules(**nodes_by_site: list[str]) -> str:
    named = [{"nodes": node, "site": site} for site, nodes in nodes_by_site.items() for node in nodes]
    return json.dumps([*named, {"nodes": "*", "site": "a"}])


def case() -> Verdict:
    args = options(old="")
    require(args.old, "give --old")
    this, library.TIDELOCK = library.TIDELOCK, Path(args.old).absolute()
    rtt = ",".join(f"{one}-{other}=20ms" for one, other in combinations(SITES, 2))
    with Sites("--sites", ",".join(SITES), "--rtt", rtt, size=4, heap="256m") as c:
        ring = {site: [f"gate[{n}]", f"yard[{n}]", f"to{n}[*]"] for n, site in enumerate(SITES, 1)}
        c.deploy("yards", YARDS, rules(**ring))
        c.deploy("sorted", SORTED, rules(b=["far"]))
        Client(c, "yards/gate[4]", "early", 0).put({"id": "early"}, 10).check()
        for number in range(1, 6):
            c.put("sorted/request", "early", number, number).check()
        c.down()
        library.TIDELOCK = this
        c.up().check()

        def is_mended() -> bool:
            logs = "".join(server.log.read_text() for server in c.servers)
            return all(f"Placing {name} anew" in logs for name in ("yards", "sorted"))

        if not until(is_mended, 60):
            return False, "they were not placed anew"
        require(until(lambda: c.cli("status", "--check").code == 0, 60), "the cluster did not become healthy")
        for server in range(len(SITES)):
            c.call("status", {}, server)  # This ends a connection to the earlier process.
        gate, cancel, cancelled, work = (
            Client(c, f"yards/{port}", "late", c.leader("yards", port))
            for port in ("gate[4]", "cancel", "cancelled", "work")
        )
        kept = [work.take(10).check().value["job"], c.drain("sorted/far")[0]]
        missed = 0
        for key in range(ROUNDS):
            gate.put({"id": key}, 10).check()
            cancel.put(key, 10).check()
            missed += cancelled.take(10).check().value["items"] != [{"id": key}]
        placings = sum(server.log.read_text().count(" anew: ") for server in c.servers)
    right = kept == [{"id": "early"}, [1, 2, 3, 4, 5]] and not missed and placings == 2
    return right, f"after {placings} placings they held {kept}, and {missed} of {ROUNDS} cancels missed their job"


if __name__ == "__main__":
    run(case)
