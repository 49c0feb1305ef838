#!/usr/bin/env python3
"""A bag gives its oldest item that can flow when the step happens, however long the search for that step took.

Each request needs a berth and a truck. No berth fits the older one, and only the last of many fits the younger. One
client does all that follows, each after the answer to the one before. It adds the only truck, and then a berth for
the older request. A take with a timeout of 0 then finds no booking, so the truck is still free, and both requests
can flow. The older must get the truck. Nothing fails, and there are no placement rules. The control writes the same
condition as an equality, which is indexed, so that the search is short.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say
from harness.sites import Client

ARGS = options(control=False, berths=30000, rounds=10)
FITS = "b.ships[0] == a.ship" if ARGS.control else "a.ship in b.ships"
BODY = f"""(request, berth, truck, booked) {{
  bag<100>(request, ask)
  pool<"value.id", "{FITS}", 1000000>(berth, never1, ask, got1) pool<"value", "true", 100>(truck, never2, ask, got2)
  fifo<100>(ask, booked)
}}"""


def case() -> Verdict:
    with Cluster() as cluster:
        cluster.deploy("quay", BODY)
        home = cluster.leader("quay")
        for first in range(0, ARGS.berths, 1000):
            berths = [{"id": number, "ships": ["other"]} for number in range(first, first + 1000)]
            batch = {"port": "quay/berth", "client": "stock", "seq": first + 1, "done": first, "values": berths}
            cluster.call("put", batch, home).check()
        ports = "request", "berth", "truck", "booked"
        request, berth, truck, booked = (Client(cluster, f"quay/{port}", "c", home) for port in ports)
        passed = open_rounds = 0
        for number in range(ARGS.rounds):
            older, younger = f"older{number}", f"younger{number}"
            berth.put({"id": younger, "ships": [younger]}, 30).check()
            request.put({"ship": older}, 30).check()
            request.put({"ship": younger}, 30).check()
            require(not booked.take(1).ok, "a request was booked without a truck")
            truck.put(f"{number}a", 30).check()
            berth.put({"id": older, "ships": [older]}, 30).check()
            first_booking = booked.take(0)
            if not first_booking.ok:
                open_rounds += 1
                first_booking = booked.take(30).check()
                passed += first_booking.value["ship"] == younger
                say(f"both could flow and nothing was booked yet; then {first_booking.value} got the truck")
            truck.put(f"{number}b", 30).check()
            booked.take(30).check()
        return not passed, f"the younger request got the truck in {passed} of the {open_rounds} rounds that were open"


if __name__ == "__main__":
    run(case)
