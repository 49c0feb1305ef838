"""Times each client's longest wait when its leader fails, on three local servers with TLS, and prints a Markdown table.

Arguments pick clients. Each meets the faults alone, so that none warms a server up for another.
"""

import statistics
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from cluster import Cluster, wait_until
from driver import DRIVERS, Driver

ROUNDS = 5
CALM_SECONDS = 1.5


def longest_wait(cluster: Cluster, driver: Driver, event: Callable[[], object]) -> float:
    """Puts and takes by turns, on a new connection. Returns the longest wait for a pair around the event, in ms."""
    source, sink = cluster.new_queue()
    writer, reader = cluster.connect(driver).writer(source), driver.reader(sink)
    waits: list[float] = []
    stop = threading.Event()

    def work() -> None:
        while not stop.is_set():
            start = time.monotonic()
            assert writer.put(start)["outcome"] == "completed"
            assert len(reader.call("consume", count=1)) == 1
            waits.append(time.monotonic() - start)

    with ThreadPoolExecutor(1) as thread:
        working = thread.submit(work)
        try:
            time.sleep(CALM_SECONDS)
            waits.clear()
            event()
            time.sleep(CALM_SECONDS)
        finally:
            stop.set()
        working.result()
    return max(waits) * 1000


def run_round(language: str) -> list[float]:
    """It has a cluster of its own, since a leader that keeps failing is given its shard back ever later."""
    with Cluster(3, tls=True) as cluster, ExitStack() as running, ExitStack() as fault:
        driver = Driver(language)
        running.callback(driver.crash)
        cluster.deploy_lanes(3)
        home = cluster.leader()

        def come_back() -> None:
            fault.close()
            wait_until("the shard is back", lambda: cluster.leader() == home)

        waits = [
            longest_wait(cluster, driver, lambda: fault.enter_context(cluster.killed(home))),
            longest_wait(cluster, driver, come_back),
            longest_wait(cluster, driver, lambda: fault.enter_context(cluster.paused(home))),
        ]
    return waits


def main() -> None:
    print("| Client | The leader is killed | It returns, and gets its shard back | It pauses |\n|---|--:|--:|--:|")
    for language in sys.argv[1:] or DRIVERS:
        rounds = [run_round(language) for _ in range(ROUNDS)]
        cells = (f"{statistics.median(waits):.0f} ({max(waits):.0f})" for waits in zip(*rounds))
        print(f"| {language} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
