"""Put and take at the ports of a Tidelock cluster. These calls block; `tidelock.aio` has the same for asyncio."""

from tidelock._blocking import Caller, Reader, Tidelock, Worker, Writer, connect
from tidelock._caller import NoReplyError
from tidelock._errors import Code, TidelockError
from tidelock._lease import Job, RetryLater
from tidelock._subscribers import Position
from tidelock._threads import Pending
from tidelock._values import MAX_VALUE_BYTES, Completed, Outcome, Payload, Refused, Unknown

__all__ = [
    "MAX_VALUE_BYTES",
    "Caller",
    "Code",
    "Completed",
    "Job",
    "NoReplyError",
    "Outcome",
    "Payload",
    "Pending",
    "Position",
    "Reader",
    "Refused",
    "RetryLater",
    "Tidelock",
    "TidelockError",
    "Unknown",
    "Worker",
    "Writer",
    "connect",
]
