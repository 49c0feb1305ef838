"""Times each client against three local servers without TLS, and prints a Markdown table.

Arguments pick clients. The second row of each has eight partitions, and the others none.
"""

import statistics
import sys
import time
from collections.abc import Iterator

from cluster import Cluster
from driver import DRIVERS, Driver, Session, as_json

# Bytes a value, values a round, and how many keys they have if the port has partitions.
LOADS = ((100, 200_000, 0), (100, 200_000, 16), (256 << 10, 1_000, 0))
ROUNDS = 5


def measure(writer: Session, reader: Session, size: int, count: int, keys: int) -> list[float]:
    """Returns items a second, and the CPU microseconds of a put and of a take."""
    drivers = writer.driver, reader.driver
    cpu_before = [driver.call("clock")["cpuSeconds"] for driver in drivers]
    values = [as_json({"key": key + 10, "pad": "x" * (size - 22)}) for key in range(max(1, keys))]
    start = time.monotonic()
    reader.send("drain", values=values, count=count)
    writer.call("flood", values=values, count=count)
    reader.driver.receive()
    rate = count / (time.monotonic() - start)
    cpu = [driver.call("clock")["cpuSeconds"] - before for driver, before in zip(drivers, cpu_before)]
    return [rate, *(seconds * 1e6 / count for seconds in cpu)]


def time_client(cluster: Cluster, language: str) -> Iterator[str]:
    putting, taking = Driver(language), Driver(language)
    try:
        for size, count, keys in LOADS:
            source, sink = cluster.new_meeting("divided" if keys else "lanes")
            writer, reader = cluster.connect(putting).writer(source), cluster.connect(taking).reader(sink)
            # The first round only warms up.
            rounds = [measure(writer, reader, size, count, keys) for _ in range(1 + ROUNDS)][1:]
            rate, put, take = (statistics.median(column) for column in zip(*rounds))
            yield f"| {language} | {size:,} | {8 if keys else 1} | {rate:,.0f} | {put:,.1f} | {take:,.1f} |"
    finally:
        putting.crash()
        taking.crash()


def main() -> None:
    languages = sys.argv[1:] or list(DRIVERS)
    with Cluster(3, tls=False) as cluster:
        cluster.deploy_lanes((1 + len(languages)) * len(LOADS))
        cluster.deploy_divided((1 + len(languages)) * len(LOADS), 8)
        # The first client should not be the one that warms the servers up.
        list(time_client(cluster, languages[0]))
        print("| Client | Bytes a value | Partitions | Items a second | CPU a put, µs | CPU a take, µs |")
        print("|---|--:|--:|--:|--:|--:|")
        for language in languages:
            print(*time_client(cluster, language), sep="\n", flush=True)


if __name__ == "__main__":
    main()
