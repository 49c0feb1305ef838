"""mover.py: moves the containers of release.treo. It has no state and no name, so run any number, and kill any."""

import time

import tidelock

MOST_TONNES = 30


def move(job: tidelock.Job) -> str:
    booking = job.value
    _, carrier = booking["approvals"]
    if carrier["tonnes"] > MOST_TONNES:
        raise ValueError(f"{booking['crane']} cannot lift {carrier['tonnes']} tonnes")
    time.sleep(0.1)  # The crane's work. If this worker dies here, another does it again.
    return f"on {booking['truck']}"


with tidelock.connect() as cluster:
    cluster.worker("release/work", "release/result", move, concurrency=4).wait()
