"""Backups of servers that were started by hand, taken as a snapshot of the file system would take them.

Once more than one server's files were put back, an operator runs the `adopt` or `recover` that `status` asks for.
Folders that were all put back from one backup must need no more than `adopt`.
"""

import gzip
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from harness.cluster import QUEUE, Answer, Cluster, background, now, require, say, until
from harness.servers_by_hand import ByHand

SEEDS = [0, 1, 2]
LATER = [3, 4, 5]
CATALOG = "groups/shard-0"
VIEW = "catalog.json.gz"


def copy(source: Path, target: Path) -> None:
    subprocess.run(["rm", "-rf", target], check=True)
    if source.exists():
        target.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def adopt_copies(cluster: Cluster) -> None:
    cluster.down().check()
    for server in cluster.servers:
        copy(server.data, cluster.root / "copy")
        copy(cluster.root / "copy", server.data)
    cluster.up()
    cluster.cli("adopt", "--yes").check()
    cluster.up().check()


class BackedUp(ByHand):
    def __init__(self, heap: str) -> None:
        super().__init__(heap=heap)
        self._restored: dict[tuple[int, str], str] = {}  # The backup of each server and part, since the last launch.
        self._off_duty = threading.Event()

    def __exit__(self, *_: object) -> None:
        self._off_duty.set()
        super().__exit__()

    def launch(self, index: int, seeds: list[int], *more: object, place: int | None = None, site: str = "") -> None:
        super().launch(index, seeds, *more, place=place, site=site)
        restored, self._restored = self._restored, {}
        if len({server for server, _ in restored}) > 1:
            whole = all((at, "") in restored for at, server in enumerate(self.servers) if server.data.exists())
            self._off_duty = off_duty = threading.Event()
            one_backup = len(set(restored.values())) == 1
            threading.Thread(target=self._operate, args=(whole, one_backup, off_duty), daemon=True).start()

    def _operate(self, adopts: bool, one_backup: bool, off_duty: threading.Event) -> None:
        while not off_duty.wait(0.3):
            if not all(self.alive(at) for at, server in enumerate(self.servers) if server.data.exists()):
                continue
            if adopts and "`adopt`" in "".join(self.waits()):
                adoption = self.cli("adopt", "--yes")
                say("adopt:", adoption.last_line)
                if one_backup and adoption.code == 0:
                    return
            self.recover_stopped()

    def launch_all(self, servers: Iterable[int], *more: object) -> None:
        for server in servers:
            self.launch(server, SEEDS, *more)

    def launch_apart(self, servers: Iterable[int]) -> None:
        """Each says that it is on a machine of its own."""
        for server in servers:
            self.launch(server, SEEDS, "--machine", f"m{server}")

    def launch_at_own_site(self, server: int) -> None:
        self.launch(server, SEEDS, "--machine", f"m{server}", site="abcdef"[server])

    def grow_to_six(self, launch: Callable[[int], None]) -> None:
        """Grows from three servers to six, so that s4's shard is on s4, s5 and s6."""
        for server in SEEDS:
            launch(server)
        require(self.becomes_healthy(3), self.waits())
        self.servers += self.servers
        for server in reversed(LATER):
            launch(server)
            require(until(lambda: len(self.status()["servers"]) == 9 - server, 30), "it did not join")
        require(self.becomes_healthy(6), self.waits())

    def grow_around_queue(self) -> None:
        """Grows to six servers. The queue q, on s4's shard, gets items 1 to 3."""
        self.grow_to_six(lambda server: self.launch_apart([server]))
        self.deploy("q", QUEUE)
        self.call("move", {"connector": "q", "to": "s4"}).check()
        holders = sorted(self.fragment("q")["copies"])
        require(holders == ["s4", "s5", "s6"], holders)
        for item in 1, 2, 3:
            self.put("q/in", "writer", item, item).check()

    def signal_all(self, number: int) -> None:
        for server in self.running():
            self._signal(server, number)

    def running(self) -> list[int]:
        return [server for server in range(self.size) if self.alive(server)]

    def stop_all(self, number: int = signal.SIGTERM) -> None:
        self._off_duty.set()
        self.signal_all(number)
        require(until(lambda: all(map(self._gone, range(self.size))), 60, 0.05), "the servers did not stop")

    def states(self) -> list[str]:
        """Of the connectors."""
        return [connector["state"] for connector in self.status().get("connectors", [])]

    def back_up(self, name: str) -> None:
        """Copies every folder as of one instant. The servers stand still meanwhile."""
        self.signal_all(signal.SIGSTOP)
        time.sleep(0.03)
        for server in self.servers:
            copy(server.data, self.root / name / server.id)
        self.signal_all(signal.SIGCONT)

    def put_back(self, name: str, server: int, part: str = "") -> None:
        self._off_duty.set()
        self._restored[server, part] = name
        copy(self.root / name / self.servers[server].id / part, self.servers[server].data / part)

    def put_back_catalog(self, name: str, servers: Iterable[int]) -> None:
        """Their copies of it, and their views."""
        for server in servers:
            self.put_back(name, server, CATALOG)
            self.put_back(name, server, VIEW)

    def reseal(self, server: int) -> None:
        """Makes the folder look like the very one that the server wrote."""
        for seal in list(self.servers[server].data.rglob("seal-*")):
            seal.rename(seal.with_name("seal-" + subprocess.getoutput(f"stat -c %.6W {seal}").replace(".", "")))

    def roll_back(self, name: str, server: int, part: str = "") -> None:
        """As a snapshot of the disk's blocks would, and with no operator standing by."""
        copy(self.root / name / self.servers[server].id / part, self.servers[server].data / part)
        self.reseal(server)

    def insist(self, server: int, method: str, port: str, **more: object) -> Answer:
        """Repeats a client's first operation at a server that is starting, as fast as it can."""
        body = {"port": port, "client": "eager", "seq": 1, "timeoutMs": 20_000, **more}
        for _ in range(6000):
            if (answer := self.call(method, body, server)).ok:
                break
            time.sleep(0.005)
        return answer.check()

    def race_for_queue(self, server: int, launch_rest: Callable[[], None]) -> list[object]:
        """Puts 4 and takes at a server that starts first, launches the others, and takes what is left of q."""
        put = background(lambda: self.insist(server, "put", "q/in", value=4))
        take = background(lambda: self.insist(server, "take", "q/out"))
        until(put.done, 8)
        launch_rest()
        put.result()
        first = take.result().value
        require(until(self.healthy, 30), self.waits())
        return [first, *self.drain("q/out", patience=5)[0]]

    def lose(self, part: str) -> None:
        for at, server in enumerate(self.servers):
            self._restored[at, part] = ""
            shutil.rmtree(server.data / part, ignore_errors=True)

    def logged(self, server: int, text: str) -> int:
        """How often that server's copy of the catalog's log has the text. It only tells when to take a backup."""
        count = 0
        for path in (self.servers[server].data / CATALOG).rglob("*"):
            with suppress(OSError), open(path, "rb") as log:
                count += log.read(1 << 18).count(text.encode())
        return count

    def viewed(self, server: int) -> str:
        return gzip.decompress((self.servers[server].data / VIEW).read_bytes()).decode()

    def await_logged(self, server: int, text: str, seen: int, seconds: float = 20) -> bool:
        end = now() + seconds
        while self.logged(server, text) <= seen:
            if now() > end:
                return False
        return True
