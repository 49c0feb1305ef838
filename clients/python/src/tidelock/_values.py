"""Values, and how operations end."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from tidelock._errors import Code, TidelockError

MAX_VALUE_BYTES = 2 << 20

_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


@dataclass(slots=True)
class Payload:
    """A value as it travels: a UTF-8 JSON text, or any bytes if `opaque`. It arrives as it was sent."""

    data: bytes
    opaque: bool = False

    @staticmethod
    def json(text: str) -> "Payload":
        """A value that is JSON text already."""
        return Payload(text.encode())

    def text(self) -> str:
        return self.data.decode()

    def parse(self) -> Any:
        return json.loads(self.data)


def to_payload(value: object) -> Payload:
    if isinstance(value, Payload):
        payload = value
    elif isinstance(value, (bytes, bytearray, memoryview)):
        payload = Payload(bytes(value), True)
    else:
        payload = Payload(_ENCODER.encode(value).encode())
        _require_unaltered(value)
    if len(payload.data) > MAX_VALUE_BYTES:
        size = len(payload.data)
        raise TidelockError(Code.TOO_LARGE, f"the value has {size} bytes, and the limit is {MAX_VALUE_BYTES}")
    return payload


def _require_unaltered(value: object) -> None:
    """Refuses the two things that the encoder alters without a word. It has already refused cycles."""
    members: Iterable[object] = ()
    if isinstance(value, dict):
        for key in value:
            if not isinstance(key, str):
                raise ValueError(f"JSON would turn the key {key!r} into a string")
        members = value.values()
    elif isinstance(value, (list, tuple)):
        if hasattr(value, "_fields"):
            raise ValueError(f"JSON would drop the field names of a {type(value).__name__}: use its _asdict()")
        members = value
    for member in members:
        if isinstance(member, (dict, list, tuple)):
            _require_unaltered(member)


@dataclass(slots=True)
class Completed:
    """The step is saved. `negotiated` says whether it crossed a cut. Only a take has a `value`."""

    seq: int
    step: int
    negotiated: bool
    value: Payload | None
    partition: int = 0

    @property
    def step_id(self) -> str:
        """The step's id as HTTP and histories show it."""
        return format(self.step, "x")

    @property
    def item(self) -> Payload:
        """The value of a take."""
        if self.value is None:
            raise ValueError("the outcome of a put has no value")
        return self.value


@dataclass(slots=True)
class Refused:
    """The operation did not happen and never will."""

    seq: int
    reason: str
    partition: int = 0


@dataclass(slots=True)
class Unknown:
    """The timeout passed while the cluster could not be asked or the step was in doubt. It may yet complete."""

    seq: int
    reason: str
    partition: int = 0


# A seq counts within its partition, which is 0 at a connector without any. An operation that had no number has seq 0.
Outcome = Completed | Refused | Unknown
