#!/usr/bin/env python3
"""Groups of ports that are offered as one end lose and double nothing while servers fail (docs/internals/folds.md).

Small copies of the wide connectors run under load. Each server is killed, paused or cut off in turn.
"""

import json
import time
from pathlib import Path

from harness.cluster import Cluster, Json, Verdict, finish, require, run

WIDE = Path(__file__).resolve().parents[2] / "examples/wide"


def workload() -> str:
    spread: Json = {"params": {"g": 6, "n": 6}, "placement": [{"nodes": "group[*]", "spread": True}]}
    names = "delta", "sieve", "spray"
    deploy = [{"name": name, "connector": str(WIDE / f"{name}.treo"), **spread} for name in names]
    puts = [{"put": f"{name}/in*", "share": 1 / 3, "bytes": 128, "fields": {"tonnes": [9, 35]}} for name in names]
    return json.dumps({"deploy": deploy, "load": [*puts, *({"take": f"{name}/out*"} for name in names)], "rate": 300})


def case() -> Verdict:
    with Cluster(faults=True) as c:
        with (log := c.root / "progress").open("w") as progress:
            load = c.start("bench", c.file("wide.yaml", workload()), "--warmup=5s", "--duration=70s", stderr=progress)
        while "measure" not in log.read_text():
            require(load.poll() is None, log.read_text())
            time.sleep(0.2)
        for turn, fault in enumerate(["kill", "pause", "cut", "pause", "kill", "kill"]):
            c.interrupt(fault, turn % 3, 1.5)
            c.await_health()
        report = json.loads(finish(load).out.splitlines()[-1])
        require(report["putsPerSecond"] > 0, "no put completed")
        return report["violations"] == 0, f"{report['violations']} violations at {report['putsPerSecond']} a second"


run(case)
