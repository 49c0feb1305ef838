"""What clients sent and got back, and the operations and steps that follow from it."""

import json
from collections import defaultdict
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any

NO_ANSWER = 0
SETTLED = (200, 409)
LATE_REQUEST = "late-request"  # The one rule of `judge` that a starved audit can break.


@dataclass
class Exchange:
    """One HTTP request and its answer. Times are seconds on one monotonic clock."""

    method: str
    request: dict[str, Any]
    server: str
    sent: float
    ended: float
    status: int
    answer: dict[str, Any]
    hung_up: bool = False
    altered: bool = False  # A repeat that carries another value on purpose.
    leaving_s: float = 0  # From `sent`, which is the call, until the server's socket had all the bytes. May be never.
    held_s: float = 0  # From `sent` until the Python library handed it to gRPC. Until then it had surely not left.
    unread_s: float = 0  # From `sent` until they were last seen to lie there unread.
    read_s: float | None = None  # From `sent` until the server was first seen to have read them.
    receipt_s: float | None = None  # From `sent` until a `peek` had shown it to be saved.

    @property
    def stays(self) -> bool:
        return bool(self.request.get("stay"))

    @property
    def journey(self) -> str:
        held = f"held for {self.held_s:.2f} s, " if self.held_s else ""
        unread = f", unread at {self.unread_s:.2f} s" if self.unread_s else ""
        read = f", read by {self.read_s:.2f} s" if self.read_s else ""
        return f"{self.server} at {self.sent:.3f} ({held}left by {self.leaving_s:.2f} s{unread}{read})"


@dataclass
class Fault:
    kind: str
    victims: list[str]
    began: float
    lifted: float
    recovered: float
    machine_load: float
    changes: dict[str, list[float]] = field(default_factory=dict)  # When a redeploy began and ended each change.
    rejoined: list[float] = field(default_factory=list)  # From a server's return during a cut to the end of the cut.

    @property
    def is_blackout(self) -> bool:
        """Whether a shard may be left without two healthy copies."""
        return self.kind.endswith(("-all", "-three", "-in-cut"))

    @property
    def stops_parts(self) -> bool:
        return self.is_blackout or self.kind == "redeploy"

    def ends_for(self, server: str) -> float:
        """A server that restarts in a cut is well from its return on, while the cut lasts for the others."""
        return self.rejoined[0] if self.rejoined and server == self.victims[0] else self.lifted

    def as_felt_by(self, connector: str) -> "Fault | None":
        """A redeploy concerns only the connectors that it changes, each while its own change lasts."""
        if self.kind != "redeploy":
            return self
        if connector not in self.changes:
            return None
        began, ended = self.changes[connector]
        return replace(self, began=began, lifted=ended, recovered=ended)

    def overlaps(self, start: float, end: float) -> bool:
        return start < self.recovered and self.began < end


@dataclass
class Record:
    exchanges: list[Exchange] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)

    def save(self, path: Path) -> None:
        with path.open("w") as file:
            print(json.dumps({"format": 1, "faults": [asdict(fault) for fault in self.faults]}), file=file)
            for exchange in self.exchanges:
                print(json.dumps(vars(exchange)), file=file)

    @staticmethod
    def load(path: Path) -> "Record":
        with path.open() as file:
            faults = [Fault(**fault) for fault in json.loads(next(file))["faults"]]
            return Record([Exchange(**json.loads(line)) for line in file], faults)


@dataclass(frozen=True)
class Finding:
    rule: str
    text: str


class Operation:
    """Every exchange for one (port, client, seq). Its first settled answer is its outcome."""

    def __init__(self, exchanges: list[Exchange]) -> None:
        request = exchanges[0].request
        self.exchanges = exchanges
        self.is_put = exchanges[0].method == "put"
        self.connector, self.port = str(request["port"]).split("/")
        self.client: str = request["client"]
        self.seq: int = request["seq"]
        self.sent = min(exchange.sent for exchange in exchanges)
        self.settled = sorted((e for e in exchanges if e.status in SETTLED), key=lambda e: e.ended)
        self.answered = self.settled[0].ended if self.settled else float("inf")
        self.answer = self.settled[0].answer if self.settled else {}
        self.step: str | None = self.answer.get("step")
        self.value: Any = request["value"] if self.is_put else self.answer.get("value")
        self.item = json.dumps(self.value)

    def __repr__(self) -> str:
        return f"{self.connector}/{self.port} {self.client}#{self.seq} (step {self.step})"


def operations_of(record: Record) -> list[Operation]:
    """Sorted by port, client and seq."""
    grouped: dict[tuple[str, str, int], list[Exchange]] = defaultdict(list)
    for exchange in record.exchanges:
        if exchange.method in ("put", "take") and not exchange.altered:
            request = exchange.request
            grouped[request["port"], request["client"], request["seq"]].append(exchange)
    return [Operation(grouped[key]) for key in sorted(grouped)]
