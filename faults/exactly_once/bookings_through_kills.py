#!/usr/bin/env python3
"""No resource is booked twice, and none is lost, whatever is killed (docs/language.md, Pools and bags).

Requests in a bag compete for a few berths and trucks, which come back with their `use` raised. Some requests fit no
truck. The leader is killed and paused, all servers are killed, and the connector is changed. Each use of a resource
must be booked once and each request once. In the end the pools must hold every resource, and `why` must name the
pool that the unfit requests lack."""

import json
from collections import Counter

from harness.cluster import Cluster, Verdict, finish, require, run, say, until
from harness.services import command, start, tell

BODY = """(in, berth, truck, out) {{
  bag<{places}>(in, ask)
  pool<"value.id", "b.kind == a.kind && b.size >= a.size", 100>(berth, never, ask, b)
  pool<"value.id", "b.kind == a.kind && b.size >= a.size", 100>(truck, never, ask, t)
  book<"[a, b, c]">(ask, b, t, all)
  fifo<100>(all, out)
}}"""
BOOK = "book<all:string>(a?, b?, c?, out!) { #RBA {a, b, c, out} out = all(a, b, c) }"
RESOURCES = 12
UNFIT = 20
# Prints each booking. After a line of input it sends no more requests, and ends once all are booked.
CLIENT = f"""
import asyncio, sys, tidelock.aio
async def main():
    async with tidelock.aio.connect() as cluster:
        ask, berths, trucks = [await cluster.writer(f"c/{{port}}", port) for port in ("in", "berth", "truck")]
        reader = await cluster.reader("c/out", "reader")
        for n in range({RESOURCES}):
            await berths.submit({{"id": n, "use": 0, "kind": n % 2, "size": 9}})
            await trucks.submit({{"id": n, "use": 0, "kind": n % 2, "size": n % 3}})
        for n in range({UNFIT}):
            await ask.submit({{"id": -1 - n, "kind": n % 2, "size": 5}})
        stop = asyncio.create_task(asyncio.to_thread(sys.stdin.readline))
        sent = booked = 0
        while not stop.done() or booked < sent:
            while not stop.done() and sent < booked + 50:
                await ask.submit({{"id": sent, "kind": sent % 2, "size": sent % 3}})
                sent += 1
            taken = await reader.take()
            print(taken.item.text())
            puts = [
                await pool.submit(resource | {{"use": resource["use"] + 1}})
                for pool, resource in zip((berths, trucks), taken.item.parse()[1:])
            ]
            reader.acknowledge(taken)
            booked += 1
        await asyncio.gather(*puts)
asyncio.run(main())"""


def case() -> Verdict:
    with Cluster(3, "512m", faults=True) as c:
        c.deploy("c", BODY.format(places=1000), parts=BOOK)
        output = c.file("bookings", "")
        client = start(c, command(c, "python", CLIENT), stdout=output.open("w"))

        def await_bookings() -> None:
            before = output.read_text().count("\n")
            moves = until(lambda: output.read_text().count("\n") > before + 100 or client.poll() is not None, 90)
            require(moves, "bookings stop")
            if client.poll() is not None:
                require(False, f"the client has ended: {finish(client).text}")

        for fault in "kill", "pause", "all", "kill":
            await_bookings()
            until(lambda: c.call("status", {}).ok, 30)
            c.interrupt(fault, c.leader("c"), 2)
        await_bookings()
        c.await_health()
        c.try_deploy("c", BODY.format(places=2000), "--yes", parts=BOOK).check()
        await_bookings()
        tell(client)
        finish(client, 120).check()
        bookings = [json.loads(line) for line in output.read_text().splitlines()]
        problems = find_problems(bookings)
        for number in range(RESOURCES):
            shown = c.cli("inspect", "c", "--key", number).check().out.splitlines()
            held = [json.loads(line)["use"] for line in shown if line.startswith("  {")]
            if held != [sum(booking[place]["id"] == number for booking in bookings) for place in (1, 2)]:
                problems.append(f"the pools do not hold {number} as it was last put: {shown}")
        why = c.cli("why", "c/out").text
        if "pool truck->t fits" not in why or "pool berth->b" in why:
            problems.append(f"why says: {why}")
    say(*problems[:10])
    return not problems, f"{len(bookings)} bookings, {len(problems)} wrong"


def find_problems(bookings: list[list[dict[str, int]]]) -> list[str]:
    problems = []
    if sorted(booking[0]["id"] for booking in bookings) != list(range(len(bookings))):
        problems.append("a request is lost, doubled, or booked though it is unfit")
    uses: Counter[tuple[int, int]] = Counter()
    for request, *resources in bookings:
        for pool, resource in enumerate(resources):
            if resource["use"] != uses[pool, resource["id"]]:
                problems.append(f"{resource} is booked twice")
            if resource["kind"] != request["kind"] or resource["size"] < request["size"]:
                problems.append(f"{resource} does not fit {request}")
            uses[pool, resource["id"]] += 1
    return problems


if __name__ == "__main__":
    run(case)
