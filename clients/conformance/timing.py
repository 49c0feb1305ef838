"""Times each client against three local servers without TLS, and prints a Markdown table. Arguments pick clients."""

import statistics
import sys
import time
from collections.abc import Iterator

from cluster import Cluster
from driver import DRIVERS, Driver, Session, as_json

# Bytes a value, and values a round.
LOADS = ((100, 200_000), (256 << 10, 1_000))
ROUNDS = 5


def measure(writer: Session, reader: Session, size: int, count: int) -> list[float]:
    """Returns items a second, and the CPU microseconds of a put and of a take."""
    drivers = writer.driver, reader.driver
    cpu_before = [driver.call("clock")["cpuSeconds"] for driver in drivers]
    value = as_json("x" * (size - 2))
    start = time.monotonic()
    reader.send("drain", value=value, count=count)
    writer.call("flood", value=value, count=count)
    reader.driver.receive()
    rate = count / (time.monotonic() - start)
    cpu = [driver.call("clock")["cpuSeconds"] - before for driver, before in zip(drivers, cpu_before)]
    return [rate, *(seconds * 1e6 / count for seconds in cpu)]


def time_client(cluster: Cluster, language: str) -> Iterator[str]:
    putting, taking = Driver(language), Driver(language)
    try:
        for size, count in LOADS:
            source, sink = cluster.new_meeting()
            writer, reader = cluster.connect(putting).writer(source), cluster.connect(taking).reader(sink)
            # The first round only warms up.
            rounds = [measure(writer, reader, size, count) for _ in range(1 + ROUNDS)][1:]
            rate, put, take = (statistics.median(column) for column in zip(*rounds))
            yield f"| {language} | {size:,} | {rate:,.0f} | {put:,.1f} | {take:,.1f} |"
    finally:
        putting.crash()
        taking.crash()


def main() -> None:
    languages = sys.argv[1:] or list(DRIVERS)
    with Cluster(3, tls=False) as cluster:
        cluster.deploy_lanes((1 + len(languages)) * len(LOADS))
        # The first client should not be the one that warms the servers up.
        list(time_client(cluster, languages[0]))
        print("| Client | Bytes a value | Items a second | CPU a put, µs | CPU a take, µs |\n|---|--:|--:|--:|--:|")
        for language in languages:
            print(*time_client(cluster, language), sep="\n", flush=True)


if __name__ == "__main__":
    main()
