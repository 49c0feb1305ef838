"""mover.py: moves the containers of release.treo. It has no state and no name, so run any number, and kill any."""

import time

import tidelock


def move(job: tidelock.Job) -> dict[str, str] | None:
    booking = job.value
    if booking["asked"].get("damaged"):
        raise ValueError(f"{booking['crane']['id']} cannot lift a damaged container")
    done = time.monotonic() + booking["asked"].get("seconds", 0.1)
    while time.monotonic() < done:  # The crane's work. If this worker dies here, another does it again.
        if job.cancelled:
            print("stopped", booking["key"], flush=True)
            return None
        time.sleep(0.05)
    return {kind: booking[kind]["id"] for kind in ("berth", "crane", "truck")}


with tidelock.connect() as cluster:
    cluster.worker("release/work", "release/result", move, concurrency=4).wait()
