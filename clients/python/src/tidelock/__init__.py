"""Put and take at the ports of a Tidelock cluster. These calls block; `tidelock.aio` has the same for asyncio."""

from tidelock._blocking import Reader, Tidelock, Writer, connect
from tidelock._errors import Code, TidelockError
from tidelock._threads import Pending
from tidelock._values import MAX_VALUE_BYTES, Completed, Outcome, Payload, Refused, Unknown

__all__ = [
    "MAX_VALUE_BYTES",
    "Code",
    "Completed",
    "Outcome",
    "Payload",
    "Pending",
    "Reader",
    "Refused",
    "Tidelock",
    "TidelockError",
    "Unknown",
    "Writer",
    "connect",
]
