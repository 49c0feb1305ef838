"""Three servers that each run any release, with a connector whose every kind of buffer gets an item in each stage."""

import shutil
import tempfile
from pathlib import Path

from harness import cluster as library
from harness.backups import SEEDS
from harness.cluster import Answer, require, say, until
from harness.servers_by_hand import ByHand

THIS = library.TIDELOCK
BACKUPS = tempfile.TemporaryDirectory(prefix="tidelock-faults-")
KEEP = """(in, out, early, due, left, right, both, late, job, work, result, done, tap, tapped, cut, across) {
  fifo<99>(in, out)
  delay<"1s", 99>(early, due)
  join<"value", "1h", 99>(left, right, both, late)
  jobs<"", "1h", 3, 99>(job, work, result, done, done)
  lossy(tap, tapped)
  sync(cut, middle) fifo<99>(middle, across)
}"""
PLACES = '[{nodes: "in", site: a}, {nodes: "cut", site: c}, {nodes: "*", site: b}]'


class Mixed(ByHand):
    """The commands are the old release's until the upgrade is finished, as docs/operations.md has it."""

    stages = 0

    def run_on(self, server: int, release: Path) -> None:
        commands, library.TIDELOCK = library.TIDELOCK, release
        self.launch(server, SEEDS)
        library.TIDELOCK = commands

    def start_all(self, release: Path) -> None:
        for server in SEEDS:
            self.run_on(server, release)
        self.settle()

    def settle(self) -> None:
        def is_whole() -> bool:
            return all(map(self.ready, SEEDS)) and self.cli("status", "--check").code == 0

        require(until(is_whole, 120), f"the cluster is not whole: {self.cli('status').text}")

    def switch(self, server: int, release: Path, fault: str = "kill") -> None:
        say(f"{fault} s{server + 1}, and start {'this' if release == THIS else 'the old'} release")
        self.stop(server, "terminate" if fault == "terminate" else "kill")
        if fault == "wipe":
            shutil.rmtree(self.servers[server].data)
        self.run_on(server, release)
        self.settle()

    def work(self) -> Path:
        """Gives the backup, in which the queues hold the numbers of all stages so far."""
        self.stages = stage = self.stages + 1
        for port in "in", "early", "left", "job", "job", "cut":
            self.send(f"keep/{port}", stage)
        job = self.take("keep/work", "worker", stage, via=stage % 3).check().value
        self.send("keep/result", {"ticket": job["ticket"], "value": stage})
        waiting = self.ask(stage % 3, "keep/tapped", stage, 30)
        require(until(lambda: self.send("keep/tap", stage).ok and waiting.done(), 30), "a waiting take got nothing")

        self.deploy(f"brief{stage}", "(in, out) { fifo<5>(in, out) }")
        self.send(f"brief{stage}/in", stage)
        self.try_deploy(f"brief{stage}", "(in, out) { fifo<6>(in, out) }", "--yes").check()
        self.cli("move", f"brief{stage}", "--to", self.servers[self.leader(f"brief{stage}") - 1].id).check()
        if stage > 1:
            require(self.take(f"brief{stage - 1}/out", "reader", 1).value == stage - 1, "a moved item is lost")
            self.cli("undeploy", f"brief{stage - 1}").check()
        self.try_deploy("keep", KEEP.replace("99", str(100 + stage)), "--yes", rules=PLACES).check()
        self.cli("backup", backup := Path(BACKUPS.name, str(stage))).check()
        return backup

    def send(self, port: str, value: object) -> Answer:
        seq = self.call("resume", {"port": port, "client": "writer"}).check().body["nextSeq"]
        return self.put(port, "writer", int(seq), value, via=int(seq) % 3).check()

    def lacks(self, stages: int) -> list[str]:
        numbers = list(range(1, stages + 1))
        for number in numbers:
            self.send("keep/right", number)
        found = {port: self.drain(f"keep/{port}")[0] for port in ("out", "due", "across")}
        found["both"] = [group["key"] for group in self.drain("keep/both")[0]]
        found["done"] = [end.get("value") for end in self.drain("keep/done")[0]]
        found["work"] = numbers[: len(self.drain("keep/work")[0])]
        return [f"{port} gave {items} after {stages} stages" for port, items in found.items() if items != numbers]


def restored(backup: Path, founder: Path, release: Path) -> list[str]:
    """What is wrong after a restore into a cluster that `founder` began and `release` runs; or the refusal."""
    library.TIDELOCK = release
    with Mixed(heap="512m") as c:
        c.start_all(founder)
        if release != founder:
            c.kill_everything()
            c.start_all(release)
        answer = c.cli("restore", backup)
        return c.lacks(int(backup.name)) if answer.code == 0 else [answer.text]
