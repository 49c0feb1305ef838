#!/usr/bin/env python3
"""Under load, servers roll to a later release, back, and forward again, and the upgrade is finished. Nothing is lost or
refused, and no put waits over 500 ms. Afterwards this release starts on no folder: present, old or empty.

Servers are killed on the way back, while the releases are mixed, during `upgrade --finish`, and after it.
`--fault terminate` stops them as planned instead. `--hasty` is the control: its later release ignores the level.
With `--old`, the bin/tidelock of the last release, servers begin on that, and this checkout is the later release.
"""

import json
import shutil
import time
from pathlib import Path
from typing import Self

from harness import cluster as library
from harness import next_release
from harness.backups import SEEDS, copy
from harness.cluster import Result, Verdict, background, finish, now, options, require, run, say, until
from harness.servers_by_hand import ByHand

FLOW = "import reo.sync; import reo.fifo; flow(in, out) { sync(in, mid) fifo<100000>(mid, out) }"
LOAD = """deploy:
  - {name: whole, connector: flow.treo, copies: 3}
  - name: cut
    connector: flow.treo
    placement: [{nodes: in, site: a}, {nodes: mid, site: b}, {nodes: out, site: c}]
load:
  - {put: "whole-*/in", share: 0.6, bytes: 512}
  - {put: cut/in, share: 0.4, bytes: 512}
  - {take: "whole-*/out"}
  - {take: cut/out}
"""


class Rolling(ByHand):
    """Three servers, each on this release or the later one. `wrong` gathers what they should not have done."""

    def begin(self, hasty: bool, old: str) -> Self:
        self.wrong: list[str] = []
        self.tells_its_formats = not old
        self._later_release = {} if old else next_release.build(self.root / "next", hasty)
        self._later_launcher = library.TIDELOCK
        library.TIDELOCK = self._launcher = Path(old).absolute() if old else library.TIDELOCK
        self._is_later = [False] * len(SEEDS)
        for server in SEEDS:
            self.launch(server, SEEDS)
        require(self.becomes_healthy(len(SEEDS)), "the servers did not come up")
        self.first_level = self.status()["level"]
        self._first_version = self.status()["servers"][0]["version"]
        return self

    def expect(self, holds: object, otherwise: object) -> None:
        if not holds:
            self.wrong.append(str(otherwise))

    def restart(self, server: int, fault: str, later: bool) -> None:
        if not self.wrong:
            say(f"{fault} s{server + 1}, and start {'the later' if later else 'this'} release")
            self.stop(server, fault)
            self.bring_back(server, later)

    def bring_back(self, server: int, later: bool) -> None:
        self._is_later[server] = later
        self.environment = self._later_release if later else {}
        library.TIDELOCK = self._later_launcher if later else self._launcher
        self.launch(server, SEEDS)
        library.TIDELOCK = self._launcher
        whole = until(lambda: self.ready(server) and self.cli("status", "--check").code == 0, 90)
        self.expect(whole, f"s{server + 1} did not rejoin: {self.waits()}")
        for via in SEEDS:
            shown = [each["version"] != self._first_version for each in self.status(via).get("servers", [])]
            self.expect(shown == self._is_later, f"s{via + 1} shows {shown} as later, not {self._is_later}")

    def finish_upgrade(self) -> Result:
        return self.cli("upgrade", "--finish", "--json")

    def have_new_records(self) -> list[bool]:
        return [next_release.NEW_RECORD in server.log.read_text() for server in self.servers]

    def expect_shut_out(self, server: int, by: str) -> None:
        self.environment = {}
        self.servers[server].log.unlink()
        self.launch(server, SEEDS)
        child = self._launched[-1]
        until(lambda: child.poll() is not None, 60)
        child.kill()
        errors = [line for line in self.servers[server].log.read_text().splitlines() if line.startswith("error: " + by)]
        say(*errors)
        self.expect(child.wait() == 2 and errors, f"{by} did not shut this release out")


def roll(c: Rolling, fault: str) -> None:
    for server in SEEDS:
        c.restart(server, "terminate", later=True)
    for server in SEEDS:
        c.restart(server, fault, later=False)
    for server in SEEDS[:-1]:
        c.restart(server, "terminate", later=True)
        c.restart(server + 1, fault, later=False)
    if c.wrong:
        return
    early = c.finish_upgrade()
    c.expect(early.code == 1 and "server s3" in early.err, f"with s3 on this release, finishing gave {early}")
    c.put(c.queue_on(2) + "/in", "mixed", 1, "kept").check()
    c.stop(2)
    copy(c.servers[2].data, c.root / "old")
    c.bring_back(2, later=True)
    c.expect(not any(c.have_new_records()), "the later formats were used before the upgrade was finished")


def conclude(c: Rolling, fault: str) -> None:
    leader = c.index(c.status()["catalog"]["leader"])
    interrupted = background(lambda: c.call("upgrade", {"finish": True}, c.others(leader)[0]))
    require(until(lambda: any(c.dir.glob("s?/level-*")), 30, 0.001), "finishing did not begin")
    c.restart(leader, fault, later=True)
    say("the interrupted call:", interrupted.result())
    level = json.loads(c.finish_upgrade().check().out)["level"]
    c.expect(level == c.status()["level"] == c.first_level + 1, f"the level is {level}")
    if c.tells_its_formats:
        c.expect(until(lambda: all(c.have_new_records()), 30), "the later formats are not in use")

    c.stop(2, fault)
    c.expect_shut_out(2, by="the data folder")
    copy(c.root / "old", c.servers[2].data)
    c.expect_shut_out(2, by="the cluster")
    shutil.rmtree(c.servers[2].data)
    c.expect_shut_out(2, by="the cluster")
    c.bring_back(2, later=True)
    c.restart(0, fault, later=True)
    c.expect(c.take("cold2/out", "mixed", 1, timeoutMs=5000).value == "kept", "an item from the mixed cluster is lost")


def case() -> Verdict:
    args = options(fault=("kill", "terminate"), rate=1000, seconds=180, limit_ms=500, hasty=False, old="")
    with Rolling(heap="512m") as c:
        c.begin(args.hasty, args.old).file("flow.treo", FLOW)
        load = [c.file("load.yaml", LOAD), "--rate", args.rate, "--warmup", "10s", "--duration", f"{args.seconds}s"]
        bench = c.start("bench", *load, stderr=None)
        require(until(lambda: c.metric("negotiated_steps_total", 0) + c.metric("steps_total", 2) > 100, 90), "no load")
        time.sleep(10)
        began = now()
        roll(c, args.fault)
        if not c.wrong:
            conclude(c, args.fault)
        if c.wrong:
            return False, "; ".join(c.wrong)
        require(now() - began < args.seconds, "the load ended before the upgrade; give it more --seconds")
        report = json.loads(finish(bench).out.splitlines()[-1])
    counts = {key: report[key] for key in ("violations", "refused", "unknown")} | {"errors": report.get("errors")}
    right = report["drained"] and not any(counts.values()) and report["maxMs"] <= args.limit_ms
    return right, f"the longest wait was {report['maxMs']} ms, and p99 {report['p99Ms']} ms; {counts}"


if __name__ == "__main__":
    run(case)
