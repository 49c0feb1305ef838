"""Runs a client in a process of its own, and gives it commands.

A command is one line of JSON with the field `do`, and gets one line back: `{"error": CODE, "message"}` if it failed.
A value is `{"json": TEXT}` or `{"hex": OPAQUE BYTES}`. An outcome has HTTP's fields, and `seq`.
It has `partition` unless that is 0.

    connect {cluster, authority, token, tokenFile?, connectTimeoutMs}: the file is read by a supplier of tokens
    open {session, kind, port, client?, startingAt?, window?, keepOutcomes?, partitions?}
    where {session, value}: gives the `partition` of a put; fetch {session, timeoutMs?}: takes, and acknowledges
    put {session, value, timeoutMs?}, take {session, timeoutMs?}, repeat {session, seq, timeoutMs?}: one outcome
    submit {session, values}: starts puts; outcomes: waits for all that were started
    enqueue {session, value}: starts a put that finds no room; takes {session, count, timeoutMs?}: starts takes
    abandon {session}: stops waiting for a take, as its language allows; a promise of TypeScript cannot be given up
    kept {session}: lists a writer's kept outcomes
    consume {session, count}: subscribes, acknowledges each item and lists the outcomes
    seek {port, client, to, where?}: lists the `offset` in each partition; forget {port, client}: gives `known`
    caller {session, ask, reply, client}; ask {session, value, timeoutMs?}: starts a call, whose outcome is its `reply`
    openEach {port, client, partitions}: opens a reader for each of those, all at once, and lists their partitions
    receipt {session}: waits for it, and gives `saved`
    acknowledge {session, seq}, cancel {session}, save {session}, close {session}
    flood {session, values, count}, drain {session, values, count}, clock: for timing; the values come in turn
"""

import json
import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Json = dict[str, Any]

CLIENTS = Path(__file__).resolve().parent.parent
PATIENCE_SECONDS = 60

PYTHON = str(CLIENTS / "python/target/venv/bin/python")
JAVA = [
    f"{os.environ['JAVA_HOME']}/bin/java",
    "--sun-misc-unsafe-memory-access=allow",
    "--enable-native-access=ALL-UNNAMED",
    "-XX:+UseSerialGC",
    f"--class-path={CLIENTS}/conformance/target/classes:{CLIENTS.parent}/cli/target/lib/*",
]


def _node(name: str) -> list[str]:
    return ["node", str(CLIENTS / f"typescript/target/user/dist/{name}.js")]


DRIVERS = {
    "java": [*JAVA, "Driver"],
    "python": [PYTHON, str(CLIENTS / "conformance/drivers/python_driver.py"), "blocking"],
    "asyncio": [PYTHON, str(CLIENTS / "conformance/drivers/python_driver.py"), "asyncio"],
    "typescript": _node("driver"),
}

WORKERS = {
    "java": [*JAVA, "RunWorker"],
    "python": [PYTHON, str(CLIENTS / "conformance/drivers/run_worker.py"), "blocking"],
    "asyncio": [PYTHON, str(CLIENTS / "conformance/drivers/run_worker.py"), "asyncio"],
    "typescript": _node("run-worker"),
}

# For each language: the writer, the take-then-put service and the reader.
EXAMPLES = {
    "java": [[*JAVA, name] for name in ("WriteFile", "IssueReceipts", "KeepLedger")],
    "python": [
        [PYTHON, str(CLIENTS / f"examples/python/{name}.py")]
        for name in ("write_file", "issue_receipts", "keep_ledger")
    ],
    "typescript": [_node(name) for name in ("write-file", "issue-receipts", "keep-ledger")],
}


def as_json(value: object) -> Json:
    return {"json": json.dumps(value)}


class Rejected(Exception):
    """The client raised an error. Its text is the code, a colon and the message."""


class Driver:
    def __init__(self, language: str, stderr: int | None = None) -> None:
        self.language = language
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(DRIVERS[language], stdin=pipe, stdout=pipe, stderr=stderr)
        self._sessions = 0

    def call(self, do: str, **fields: object) -> Any:
        self.send(do, **fields)
        return self.receive()

    def send(self, do: str, **fields: object) -> None:
        assert self._process.stdin is not None
        self._process.stdin.write(json.dumps({"do": do, **fields}).encode() + b"\n")
        self._process.stdin.flush()

    def receive(self) -> Any:
        assert self._process.stdout is not None
        watchdog = threading.Timer(PATIENCE_SECONDS, self._process.kill)
        watchdog.start()
        try:
            line = self._process.stdout.readline()
        finally:
            watchdog.cancel()
        assert line, f"the {self.language} driver died, or was killed after {PATIENCE_SECONDS} s without an answer"
        reply = json.loads(line)
        if "error" in reply:
            raise Rejected(f"{reply['error']}: {reply['message']}")
        return reply

    def writer(self, port: str, **options: object) -> "Session":
        return self._open("writer", port, options)

    def reader(self, port: str, **options: object) -> "Session":
        return self._open("reader", port, options)

    def caller(self, ask: str, reply: str, client: str) -> "Session":
        return Session(self, client, self.call("caller", session=client, ask=ask, reply=reply, client=client))

    @contextmanager
    def hung(self) -> Iterator[None]:
        self._process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)

    def crash(self) -> None:
        self._process.kill()
        self._process.communicate()

    def stop(self) -> str:
        """A client that has been closed must let its process end. Returns its stderr, if that was piped."""
        try:
            _, said = self._process.communicate(timeout=PATIENCE_SECONDS)
        finally:
            self._process.kill()
        assert self._process.returncode == 0, f"the {self.language} driver ended with {self._process.returncode}"
        return (said or b"").decode()

    def _open(self, kind: str, port: str, options: Json) -> "Session":
        self._sessions += 1
        name = str(self._sessions)
        return Session(self, name, self.call("open", session=name, kind=kind, port=port, **options))


class Session:
    def __init__(self, driver: Driver, name: str, opened: Json) -> None:
        self.driver = driver
        self.name = name
        self.opened = opened

    def call(self, do: str, **fields: object) -> Any:
        return self.driver.call(do, session=self.name, **fields)

    def send(self, do: str, **fields: object) -> None:
        self.driver.send(do, session=self.name, **fields)

    def put(self, value: object, **fields: object) -> Any:
        return self.call("put", value=as_json(value), **fields)

    def put_all(self, values: list[Json]) -> Any:
        self.call("submit", values=values)
        return self.driver.call("outcomes")
