#!/usr/bin/env python3
"""What an operator does with a log works, and its offsets never restart (docs/language.md, Logs).

A laggard fills the log, and `status`, `why`, `inspect` and the metrics name it. `forget` frees the writer.
Seeks are refused for what is gone, and a throwaway is told what it missed.
Then come a purge, changes and partitions."""

import json
import time
from typing import Any

from harness.cluster import Cluster, Verdict, run, until

BODY = '({port}, out) {{ log<"{time}", 3>({port}, out) }}'


class Checks:
    def __init__(self, cluster: Cluster) -> None:
        self.c = cluster
        self.wrong: list[str] = []

    def expect(self, what: str, found: Any, expected: Any) -> None:
        if found != expected:
            self.wrong.append(f"{what}: {found!r}, not {expected!r}")

    def says(self, words: str, *command: object) -> None:
        result = self.c.cli(*command)
        self.expect(f"{command} says {result.text!r}, and so {words!r}", words in result.text, True)

    def offset(self, client: str, seq: int, throwaway: bool = False) -> Any:
        answer = self.c.take("t/out", client, seq, timeoutMs=200, throwaway=throwaway)
        return answer.value["offset"] if answer.ok else answer.body.get("reason")

    def log(self) -> Any:
        return json.loads(self.c.cli("inspect", "t", "--json").check().out)["buffers"][0]["log"]

    def laggard(self) -> None:
        c = self.c
        c.deploy("t", BODY.format(port="in", time="0ms"))
        self.expect("a first take", self.offset("slow", 1), "timeout")
        self.expect("a throwaway's", self.offset("peek", 1, throwaway=True), "timeout")
        self.expect("puts", [c.put("t/in", "w", n, n, timeoutMs=300).ok for n in (1, 2, 3, 4)], [True] * 3 + [False])
        self.says("subscriber slow is furthest behind", "why", "t/in")
        self.says("for slow", "status")
        self.says("peek (throwaway)", "inspect", "t")
        self.expect("the metric", until(lambda: c.metric("subscriber_lag{", c.leader("t")) == 3, 10), True)
        c.cli("forget", "t/out", "--client", "slow").check()
        self.expect("a put after forget", c.put("t/in", "w", 5, 5).ok, True)
        self.expect("the throwaway", self.offset("peek", 2), "missed offsets 0 to 3, which are no longer kept")
        gone = c.call("seek", {"port": "t/out", "client": "a", "to": 2})
        self.expect("a seek to what is gone", (gone.status, gone.body.get("oldest")), (410, 4))
        self.expect("its exit code", c.cli("seek", "t/out", "--client", "a", "--to", "1h").code, 1)
        for bad in {"to": "soon"}, {"to": "oldest", "where": "value >"}, {"to": "oldest", "port": "t/in"}:
            self.expect(f"a seek with {bad}", c.call("seek", {"port": "t/out", "client": "a", **bad}).status, 400)

    def changes(self) -> None:
        c = self.c
        c.try_deploy("t", BODY.format(port="in", time="1h"), "--yes").check()
        self.expect("an empty log after a change", self.log()["next"], 4)
        c.put("t/in", "w", 6, {"teu": 2}).check()
        time.sleep(0.05)
        c.put("t/in", "w", 7, "odd").check()
        self.says("goes on at offset 4", "seek", "t/out", "--client", "b", "--to", "oldest", "--where", "value.teu > 1")
        taken = json.loads(c.cli("take", "t/out", "--client", "b").check().out)
        self.expect("a filtered take", (taken["offset"], taken["value"]), (4, {"teu": 2}))
        self.says("the filter failed at offset 5", "take", "t/out", "--client", "b")
        self.expect("a time", c.call("seek", {"port": "t/out", "client": "d", "to": taken["at"]}).body["offset"], 4)
        self.says('"offset":5', "inspect", "t", "--from", "5")
        self.says("Dropped 2 items", "purge", "t", "in->out", "--yes")
        c.put("t/in", "w", 8, 8).check()
        self.expect("a subscriber after a purge", self.offset("d", 1), 6)
        c.cli("purge", "t", "in->out", "--yes").check()
        fifo = "(in, out) { fifo<3>(in, out) }"
        self.expect("a change that loses the offsets", c.try_deploy("t", fifo, "--yes").code, 1)
        c.try_deploy("t", BODY.format(port="other", time="1h"), "--yes").check()
        self.expect("a log whose input is renamed", self.log()["next"], 7)
        c.try_deploy("t", fifo, "--yes", "--drop", "other->out").check()

    def partitions(self) -> None:
        c = self.c
        c.try_deploy("p", '(in, out) { log<"1h", 99>(in, out) }', "--partitions", 3, "--key", "k").check()
        c.cli("put", "p/in", feed="".join(f'{{"k": {n}}}\n' for n in range(30))).check()
        for _ in range(2):
            c.cli("seek", "p/out", "--client", "all", "--to", "oldest").check()
            lines = c.cli("take", "p/out", "--client", "all", "--count", 30).check().out.splitlines()
            self.expect("all partitions", sorted(json.loads(line)["value"]["k"] for line in lines), list(range(30)))
        self.says("belongs to a partition", "seek", "p/out", "--client", "all", "--to", "1")
        self.says("offset 1", "seek", "p@2/out", "--client", "all", "--to", "1")
        c.cli("forget", "p/out", "--client", "all").check()
        status = json.loads(c.cli("status", "p", "--json").check().out)["connectors"]
        self.expect("subscribers left", [each["buffers"][0]["log"]["subscribers"] for each in status], [0] * 3)


def case() -> Verdict:
    with Cluster(heap="512m") as c:
        checks = Checks(c)
        checks.laggard()
        checks.changes()
        checks.partitions()
    return not checks.wrong, f"wrong: {checks.wrong}"


if __name__ == "__main__":
    run(case)
