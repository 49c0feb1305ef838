"""A job that a worker holds. It reads the JSON that `work` gives, and writes what `result` takes."""

import json
import math
import re
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from tidelock._values import Payload, to_payload

# A ticket ends with its lease, in milliseconds. The top bit of its middle part says that the last lease ran out.
_TICKET = re.compile(r"([0-9]+-([0-9a-f])[0-9a-f]*-)([0-9]{1,18})")
# Two renewals in a row may be late.
_RENEWALS_PER_LEASE = 3
_MAX_ERROR_CHARACTERS = 4096
# The cluster refuses a longer delay.
_MAX_RETRY_SECONDS = 3650 * 24 * 3600


@dataclass
class Job:
    """One attempt at a job. `attempt` counts from 1, and `item` is all that `work` gave."""

    ticket: str
    attempt: int
    item: Payload
    cancelled: bool = False
    """Becomes true when a renewal finds that the job has been cancelled. Its result then counts for nothing."""

    @cached_property
    def value(self) -> Any:
        """What was put, parsed."""
        return self.item.parse()["job"]


class RetryLater(Exception):
    """A handler raises this to fail an attempt and postpone the next, and with it the job's key, by `delay` seconds."""

    def __init__(self, message: str, delay: float) -> None:
        if not 0 <= delay < math.inf:
            raise ValueError(f"the delay must be a number of seconds from 0, not {delay}")
        super().__init__(message, delay)
        self.message = message
        self.delay = delay


class Lease:
    def __init__(self, item: Payload) -> None:
        """Raises ValueError if the item is no job."""
        try:
            fields = item.parse()
        except RecursionError:
            # It fails again in the handler that asks for the value, which costs only this job.
            fields = json.loads(item.data.partition(b',"job":')[0] + b"}") | {"job": ...}
        match fields:
            case {"ticket": str(ticket), "job": value} if parts := _TICKET.fullmatch(ticket):
                self.job = Job(ticket, fields.get("attempt", 0), item)
                self.seconds = int(parts[3]) / 1000
                self.renewal_seconds = self.seconds / _RENEWALS_PER_LEASE
                # Whether it may have killed its last worker.
                self.lapsed = int(parts[2], 16) >= 8
                # With a lease of 0 in it, a ticket renews a retry without making it count.
                self._renewing_ticket = ticket if self.job.attempt == 1 else f"{parts[1]}0"
                if value is not ...:
                    self.job.value = value
            case _:
                raise ValueError("the item is no job")

    def renewal(self) -> Payload:
        return to_payload({"ticket": self._renewing_ticket, "extend": True})

    def confirmation(self) -> Payload:
        """From then on the attempt counts, even if nothing more is heard of it."""
        return to_payload({"ticket": self.job.ticket, "extend": True})

    def success(self, value: object) -> Payload:
        """Raises if the cluster would not take the value."""
        if not isinstance(value, Payload):
            return to_payload({"ticket": self.job.ticket, "value": value})
        if value.opaque:
            raise ValueError("the handler's result must be JSON")
        json.loads(value.text())
        return to_payload(Payload(b'{"ticket":"%b","value":%b}' % (self.job.ticket.encode(), value.data)))

    def failure(self, error: BaseException) -> Payload:
        """Raises nothing, whatever the error's own methods do."""
        try:
            if isinstance(error, RetryLater):
                return self.error(str(error.message), min(error.delay, _MAX_RETRY_SECONDS))
            return self.error(f"{type(error).__name__}: {error}")
        except BaseException:
            return self.error(type(error).__name__)

    def error(self, message: str, delay: float = 0) -> Payload:
        text = message[:_MAX_ERROR_CHARACTERS].encode(errors="replace").decode()
        return to_payload({"ticket": self.job.ticket, "error": text, "retryMs": math.ceil(delay * 1000)})
