"""Three servers under two light loads, one of which servers turns slow or half-broken for a while.

The loads are examples/hard/handoff.yaml and handoff-cut.yaml. Puts are counted in three groups: those of the connectors
that the sick server led before the fault, those of the other connectors, and those of the cut connector."""

import asyncio
import base64
import json
import os
import signal
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from statistics import median
from typing import Any, NamedTuple, Self
from unittest.mock import patch

from harness.cluster import Verdict, background, now, require, say, until
from harness.servers_by_hand import ByHand

SICK = 1
WARM_UP, CALM, FAULT, AFTER = 25, 10, 40, 15
HANDOVER = 5  # The seconds within which the sick server must lead nothing, and `status` say why.
GRACE = 10  # The seconds after which the waits must be back near the calm ones.
TOLERATED_RATIO = 2
RATE = os.environ.get("RATE", "500")

# The far end of a relayed connection, and which of the sick server's ways leads there and back, if any.
Dialled = tuple[tuple[asyncio.StreamReader, asyncio.StreamWriter], str | None, str | None]

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void linger(void) { /* As many milliseconds as the file has bytes. */
  struct stat file;
  if (stat(getenv("SLOW_DISK"), &file) == 0) usleep(file.st_size * 1000);
}
int fsync(int fd) { linger(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { linger(); return syscall(SYS_fdatasync, fd); }
"""


class Sighting(NamedTuple):
    """What one `status` said of the sick server."""

    second: float  # When it answered, counted from the start of the fault.
    named: bool  # It is up and slow, with a reason.
    replaced: bool  # Other servers lead all shards.


class Gray(ByHand):
    def __enter__(self) -> Self:
        super().__enter__()
        self.heap = "512m"
        self.sightings: list[Sighting] = []
        try:
            self.prepare()
            for server in range(3):
                self.begin(server)
            require(self.becomes_healthy(3, 60), "the cluster did not start")
        except BaseException:
            self.__exit__()
            raise
        return self

    def prepare(self) -> None:
        pass

    def begin(self, server: int, *more: object) -> None:
        self.launch(server, [0, 1, 2], *more)

    @contextmanager
    def repeating(self, cycle: Callable[[], None]) -> Iterator[None]:
        over = threading.Event()

        def repeat() -> None:
            while not over.is_set():
                cycle()

        work = background(repeat)
        try:
            yield
        finally:
            over.set()
            work.result()

    def starved(self, stopped_ms: int, running_ms: int) -> AbstractContextManager[None]:
        def cycle() -> None:
            self._signal(SICK, signal.SIGSTOP)
            time.sleep(stopped_ms / 1000)
            self._signal(SICK, signal.SIGCONT)
            time.sleep(running_ms / 1000)

        return self.repeating(cycle)


class SlowDisk(Gray):
    """Needs a C compiler."""

    def prepare(self) -> None:
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.root / "slow.so", self.file("slow.c", SHIM)], check=True)

    def begin(self, server: int, *more: object) -> None:
        shim = {"LD_PRELOAD": str(self.root / "slow.so"), "SLOW_DISK": str(self.root / "delay")}
        with patch.dict(os.environ, shim if server == SICK else {}):
            super().begin(server, *more)

    @contextmanager
    def slow(self, ms: int) -> Iterator[None]:
        delay = self.file("delay", "x" * ms)
        yield
        delay.unlink()


class Relayed(Gray):
    """Passes TCP through relays that can delay, throttle or hold what goes to and from the sick server."""

    def prepare(self) -> None:
        self._delay, self._bytes_per_second, self._held = 0.0, 0, False
        self.impairment_began = threading.Event()
        self._free_at = {"in": 0.0, "out": 0.0}
        self._tasks: set[object] = set()
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def listen(self, host: str, port: int, dial: Callable[..., Awaitable[Dialled]]) -> None:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self._tasks.add(asyncio.current_task())
            with suppress(OSError, asyncio.IncompleteReadError):
                (far_reader, far_writer), there, back = await dial(reader, writer)
                await asyncio.gather(self._pass(reader, far_writer, there), self._pass(far_reader, writer, back))
            writer.close()
            self._tasks.discard(asyncio.current_task())

        asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, host, port, backlog=1000), self._loop).result()

    async def _pass(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: str | None) -> None:
        wire: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def deliver() -> None:
            while True:
                due, data = await wire.get()
                if due > now():
                    await asyncio.sleep(due - now())
                while way and self._held:
                    await asyncio.sleep(0.2)
                if not data or sink.is_closing():
                    return sink.close()
                sink.write(data)

        delivery = asyncio.create_task(deliver())
        with suppress(OSError):
            while data := await source.read(1 << 14):
                if way and (rate := self._bytes_per_second):
                    self._free_at[way] = max(self._free_at[way], now() - 0.005) + len(data) / rate
                    await asyncio.sleep(self._free_at[way] - now())
                wire.put_nowait((now() + self._delay if way else 0, data))
        wire.put_nowait((0, b""))
        await delivery

    @contextmanager
    def impaired(self, round_trip_ms: int = 0, bytes_per_second: int = 0, held: bool = False) -> Iterator[None]:
        self._delay, self._bytes_per_second, self._held = round_trip_ms / 2000, bytes_per_second, held
        self.impairment_began.set()
        yield
        self._delay, self._bytes_per_second, self._held = 0.0, 0, False


class PeerLink(Relayed):
    """The relay is between the servers. Clients reach them directly."""

    def prepare(self) -> None:
        super().prepare()

        async def dial(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> Dialled:
            words = (await reader.readuntil(b"\r\n\r\n")).decode().split()
            port = int(words[1].rpartition(":")[2])
            dialler = int(base64.b64decode(words[words.index("Basic") + 1]).decode()[1]) - 1
            far = await asyncio.open_connection("127.0.0.1", port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            if dialler == SICK:
                return far, "out", "in"
            return (far, "in", "out") if (port - self.port) // 3 == SICK else (far, None, None)

        self.listen("127.0.0.1", self.port + 27, dial)

    def begin(self, server: int, *more: object) -> None:
        super().begin(server, "--proxy", f"127.0.0.1:{self.port + 27}", *more)


class ClientLink(Relayed):
    """The sick server advertises 127.0.0.2, where its peer port is real, and its gRPC and HTTP ports are relays."""

    def prepare(self) -> None:
        super().prepare()
        for port in self.port + 3 * SICK, self.port + 3 * SICK + 1:

            async def dial(*_: object, port: int = port) -> Dialled:
                return await asyncio.open_connection("127.0.0.1", port), "in", "out"

            self.listen("127.0.0.2", port, dial)

    def begin(self, server: int, *more: object) -> None:
        peers = [f"127.0.0.{1 + (seed == SICK)}:{self.port + 3 * seed + 2}" for seed in range(3)]
        if server != SICK:
            return self.launch(server, [], "--seeds", ",".join(peers), *more)
        self.launch(server, [], "--seeds", ",".join(peers), "--advertise", "127.0.0.2", "--peer", peers[SICK], *more)
        self.servers[SICK] = self.servers[SICK]._replace(address=f"127.0.0.2:{self.port + 3 * SICK}")


class Put(NamedTuple):
    second: float  # When it was sent, counted from the start of the fault.
    wait_ms: float


def percentile(waits: list[float], share: float) -> float:
    return sorted(waits)[min(len(waits) - 1, int(len(waits) * share))] if waits else float("inf")


def by_second(puts: list[Put], start: float, end: float) -> dict[int, list[float]]:
    seconds = defaultdict(list)
    for put in puts:
        if start <= put.second < end:
            seconds[int(put.second // 1)].append(put.wait_ms)
    return seconds


def usual_p99(puts: list[Put], start: int, end: int) -> float:
    """The median of each second's p99, which one hiccup of the machine does not move."""
    seconds = by_second(puts, start, end)
    return median(percentile(seconds[second], 0.99) for second in range(start, end))


def watch(c: Gray, began: float, end: float, seen: list[str]) -> None:
    """Prints what `status` and the sick server's /readyz say, whenever that changes."""
    while time.time() < began + end:
        status = c.status()
        shards = [status["catalog"], *status["shards"]] if "shards" in status else []
        sick: dict[str, Any] = next((s for s in status.get("servers", []) if s["id"] == c.servers[SICK].id), {})
        named = bool(sick.get("up") and sick["state"] == "slow" and sick["reason"])
        replaced = all(shard["leader"] not in (None, c.servers[SICK].id) for shard in shards)
        c.sightings.append(Sighting(time.time() - began, named, replaced))
        text = (
            f"leaders {[shard['leader'] for shard in shards]}, "
            f"{sick.get('id')} {'up' if sick.get('up') else 'down'} and "
            f"{sick.get('state')}, ready {c.ready(SICK)}, underReplicated {status.get('underReplicated')} "
            f"{sorted({shard['waitingFor'] for shard in shards if shard['waitingFor']})}"
        )
        if seen[-1:] != [text]:
            seen.append(text)
            say(f"{time.time() - began:5.1f} s  {text}")
        gap = 0.2 if time.time() < began + HANDOVER else 1.0
        time.sleep(max(0.0, min(gap, began + end - time.time())))


def measure(c: Gray, fault: AbstractContextManager[None], seconds: int = FAULT) -> dict[str, list[Put]]:
    """Runs the loads before, through and after the fault, and prints the waits."""
    benches = {}
    for name in "handoff", "handoff-cut":
        times = ["--warmup", f"{WARM_UP}s", "--duration", f"{CALM + seconds + AFTER}s"]
        with open(c.root / f"{name}.progress", "w") as progress:
            load = ["bench", f"examples/hard/{name}.yaml", "--rate", RATE, "--seed", 7, *times]
            benches[name] = c.start(*load, "--history", c.root / f"{name}.history", stderr=progress)
        # One after the other, since the first has much more to deploy and both must outlast the fault.
        require(until(lambda: "warm-up" in (c.root / f"{name}.progress").read_text(), 60), f"{name} did not start")
    require(until(lambda: "measure" in (c.root / "handoff.progress").read_text(), 60), "the warm-up did not end")
    connectors = c.status()["connectors"]
    led = {one["name"] for one in connectors if one["fragments"][0]["server"] == c.servers[SICK].id}
    require(led, "the sick server leads no connector")
    say("the cut connector's input is on", c.fragment("handoff-cut", "in")["server"])
    time.sleep(CALM)
    seen: list[str] = []
    began = time.time()
    with fault:
        watch(c, began, seconds, seen)
    watch(c, began, seconds + AFTER, seen)
    groups: dict[str, list[Put]] = {"its connectors": [], "other connectors": [], "the cut connector": []}
    for name, bench in benches.items():
        report = json.loads(bench.communicate(timeout=45)[0])
        say(name, {key: report[key] for key in ("putsPerSecond", "maxMs", "unknown", "unanswered", "violations")})
        require(report["violations"] == 0, report)
        with open(c.root / f"{name}.history") as history:
            for put in (json.loads(line) for line in history if line.startswith('{"op":"put"')):
                own = "its connectors" if put["port"].partition("/")[0] in led else "other connectors"
                wait = (put["answeredNs"] - put["sentNs"]) / 1e6 if put["outcome"] == "completed" else float("inf")
                groups[own if name == "handoff" else "the cut connector"].append(Put(put["sentNs"] / 1e9 - began, wait))
    phases = {"before": (-CALM, -1), "during": (0, seconds), "late": (GRACE, seconds), "after": (seconds + 5, 999)}
    for group, puts in groups.items():
        say(f"{group}: p50 / p99 / longest in ms, and puts")
        for phase, (start, end) in phases.items():
            waits = [put.wait_ms for put in puts if start <= put.second < end]
            say(f"  {phase:7}", " / ".join(f"{percentile(waits, share):.0f}" for share in (0.5, 0.99, 1)), len(waits))
        each = by_second(puts, -CALM, 999)
        say("  longest in each second:", *(f"{max(each[second]):.0f}" for second in sorted(each)))
    if keep := os.environ.get("KEEP_LOGS"):
        os.makedirs(keep, exist_ok=True)
        subprocess.run(["cp", *c.dir.glob("*.log"), *c.root.glob("*.progress"), keep], check=True)
    return groups


def judge_handover(c: Gray) -> Verdict:
    """Right if the sick server is named and replaced within HANDOVER seconds, and stays so while the fault lasts."""
    during = [seen for seen in c.sightings if seen.second < FAULT]
    first = next((seen.second for seen in during if seen.named and seen.replaced), float("inf"))
    lapses = sum(not (seen.named and seen.replaced) for seen in during if seen.second > first)
    return first <= HANDOVER and not lapses, f"named and replaced after {first:.1f} s, with {lapses} lapses"


def judge_no_return(c: Gray) -> Verdict:
    """For a server that restarts: right if it leads nothing from HANDOVER seconds on, and is named in the end."""
    during = [seen for seen in c.sightings if HANDOVER < seen.second < FAULT]
    first = next((seen.second for seen in during if seen.named), float("inf"))
    leads = sum(not seen.replaced for seen in during)
    return during[-1].named and not leads, f"named after {first:.1f} s, and seen leading {leads} times"


def judge(groups: dict[str, list[Put]], handover: Verdict, fault: str) -> Verdict:
    """Right if the handover is, and after GRACE each group's usual p99 is within TOLERATED_RATIO of its calm one."""
    pairs = {group: (usual_p99(puts, -CALM, -1), usual_p99(puts, GRACE, FAULT)) for group, puts in groups.items()}
    figures = [f"{sick / calm:.1f}x for {group} ({calm:.0f} to {sick:.0f} ms)" for group, (calm, sick) in pairs.items()]
    right = all(sick <= TOLERATED_RATIO * calm for calm, sick in pairs.values())
    waits = f"{GRACE} to {FAULT} s into {fault}, the usual p99 was {', '.join(figures)}"
    return right and handover[0], f"{handover[1]}; {waits}"
