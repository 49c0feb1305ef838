"""The settled operations of a run, as its clients saw them."""

import json
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

Json = dict[str, Any]
Key = TypeVar("Key", bound=Hashable)
FLEETING = "visitor"  # Names that begin so are forgotten after use, so no backup can be asked about them.


@dataclass(frozen=True)
class Op:
    """Its step lies between `sent` and `answered`, on one monotonic clock. A library may take ahead, from 0 on."""

    op: str
    connector: str  # With its partition.
    port: str
    client: str
    seq: int
    value: Any
    sent: float
    answered: float
    step: str | None
    reason: str = ""
    seek: Json = field(default_factory=dict)  # The subscriber's last seek before this take.

    @property
    def name(self) -> str:
        return self.connector.partition("@")[0]

    @property
    def line(self) -> tuple[str, str, str]:
        """What has numbers of its own."""
        return self.connector, self.port, self.client

    def precedes(self, other: "Op") -> bool:
        return self.seq < other.seq if self.line == other.line else self.answered < other.sent

    def __repr__(self) -> str:
        return (f"{self.op} {self.connector}/{self.port} {self.client}#{self.seq} [{self.sent:.3f}, "
                f"{self.answered:.3f}] {self.step or self.reason} {json.dumps(self.value)[:200]}")


def completed(ops: Iterable[Op], ports: str) -> list[Op]:
    """In the order of each line's numbers. `ports` are parted by spaces."""
    return sorted((op for op in ops if op.step and op.port in ports.split()), key=lambda op: (op.line, op.seq))


def grouped(ops: Iterable[Op], key: Callable[[Op], Key]) -> dict[Key, list[Op]]:
    groups: dict[Key, list[Op]] = defaultdict(list)
    for op in ops:
        groups[key(op)].append(op)
    return groups


def save(ops: list[Op], path: Path) -> None:
    path.write_text("".join(json.dumps(vars(op)) + "\n" for op in ops))
