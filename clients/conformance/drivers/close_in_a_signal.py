"""Closes a reader from a signal handler that has interrupted the client's own code."""

import signal
import sys

import tidelock
from tidelock._threads import LOCK

with tidelock.connect() as connection:
    reader = connection.reader(sys.argv[1], "stopped")
    signal.signal(signal.SIGTERM, lambda *_: reader.close())
    with LOCK:
        signal.raise_signal(signal.SIGTERM)
    assert list(reader) == []
