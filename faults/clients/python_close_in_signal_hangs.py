#!/usr/bin/env python3
"""A Python service that closes its reader when it gets SIGTERM ends.

python.md: `for taken in reader` "runs until the reader is closed", and `close()` gives up after five seconds. The
service iterates a busy port, and its handler of SIGTERM calls `reader.close()`. It must end within 10 s, each time.
An exception that says that the call cannot be made there is right too. With `--close thread` the handler starts a
thread that closes.
"""

import signal
import time

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run

READER = """
import signal, sys, threading, tidelock
reader = tidelock.connect().reader("busy/out", sys.argv[1])
if sys.argv[2] == "handler":
    signal.signal(signal.SIGTERM, lambda *_: reader.close())
else:
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=reader.close).start())
for taken in reader:
    if taken.seq == 1000:
        print("busy")
    reader.acknowledge(taken.seq)
"""
SOURCE = "ones(out!) { #RBA {out} out = 1 }"


def case() -> Verdict:
    given = options(close=("handler", "thread"), tries=25)
    with Cluster(1, heap="512m") as c:
        c.deploy("busy", "(out) { ones(x) fifo<1000>(x, out) }", parts=SOURCE)
        for number in range(given.tries):
            service = services.start(c, services.command(c, "python", READER), f"reader-{number}", given.close)
            require(services.hear(service) == "busy", "the reader did not start")
            time.sleep(0.2)
            service.send_signal(signal.SIGTERM)
            if services.finish_or_none(service, 10) is None:
                return False, f"service {number + 1} still ran 10 s after SIGTERM"
    return True, f"all {given.tries} services ended"


if __name__ == "__main__":
    run(case)
