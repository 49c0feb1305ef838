"""The HTTP client of benchmarks/booking, which says what it does: batches.py REQUESTS RATE HOST:PORT

Each port has a process with one connection, and sends what is due in one batch."""

import http.client
import json
import multiprocessing
import sys
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

BATCH = 1000


class Client:
    def __init__(self, port: str) -> None:
        self.connection = http.client.HTTPConnection(sys.argv[3])
        self.port = f"booking/{port}"
        self.seq = 1

    def call(self, method: str, count: int, /, **fields: object) -> list[Any]:
        body = {"port": self.port, "client": "batches", "seq": self.seq, "done": self.seq - 1} | fields
        self.connection.request("POST", f"/v1/{method}", json.dumps(body))
        outcomes: list[Any] = json.load(self.connection.getresponse())["outcomes"]
        assert all(outcome["outcome"] != "unknown" for outcome in outcomes), outcomes
        self.seq += count
        return [outcome for outcome in outcomes if outcome["outcome"] == "completed"]

    def put(self, values: list[Any]) -> None:
        for first in range(0, len(values), BATCH):
            batch = values[first : first + BATCH]
            assert len(self.call("put", len(batch), values=batch)) == len(batch)


def send(requests: list[Any], rate: int, start: float) -> None:
    client = Client("ask")
    while (sent := client.seq - 1) < len(requests):
        client.put(requests[sent : int((time.monotonic() - start) * rate)])
        time.sleep(0.001)


def release(pool: int, bookings: Connection) -> None:
    client = Client(f"add[{pool}]")
    while True:
        resources = bookings.recv()
        while bookings.poll():
            resources += bookings.recv()
        client.put([resource | {"use": resource["use"] + 1} for resource in resources])


def main() -> None:
    requests = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
    rate = int(sys.argv[2])
    processes = multiprocessing.get_context("fork")
    pools = []
    for pool in 1, 2, 3:
        theirs, ours = processes.Pipe(duplex=False)
        processes.Process(target=release, args=(pool, theirs), daemon=True).start()
        pools.append(ours)
    start = time.monotonic()
    processes.Process(target=send, args=(requests, rate, start), daemon=True).start()
    reader = Client("booked")
    bookings: list[tuple[float, Any]] = []
    while len(bookings) < len(requests):
        # A batch is answered once all its takes are settled, so it asks only for what is due.
        count = min(BATCH, max(1, min(int((time.monotonic() - start) * rate), len(requests)) - len(bookings)))
        taken = [outcome["value"] for outcome in reader.call("take", count, count=count)]
        bookings += [(time.monotonic() - start, booking) for booking in taken]
        for place, pipe in enumerate(pools, 1):
            pipe.send([booking[place] for booking in taken])
    print("\n".join(f"{round(seconds * 1e6)} {json.dumps(booking)}" for seconds, booking in bookings))


main()
