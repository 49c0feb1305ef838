#!/usr/bin/env python3
"""A `prioritymerger` takes its low input only when the high one cannot flow, however long the search for the step
took.

Urgent and normal requests each need a berth and a truck from the same two pools. No berth fits the urgent one,
which has its receipt, and only the last of many fits the normal one. One client adds the only truck, and then a
berth for the urgent request. A take with a timeout of 0 then finds no booking, so the truck is still free, and both
requests can flow. The urgent one must get the truck. Nothing fails, and there are no placement rules. The control
writes the same condition as an equality, which is indexed, so that the search is short.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say
from harness.sites import Client

ARGS = options(control=False, berths=30000, rounds=10)
FITS = "b.ships[0] == a.ship" if ARGS.control else "a.ship in b.ships"
BODY = f"""(urgent, normal, berth, truck, booked) {{
  prioritymerger(urgent, normal, ask)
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
        berth, truck, booked = (Client(cluster, f"quay/{port}", "c", home) for port in ("berth", "truck", "booked"))
        passed = open_rounds = 0
        for seq in range(1, ARGS.rounds + 1):
            urgent, normal = f"urgent{seq}", f"normal{seq}"
            berth.put({"id": normal, "ships": [normal]}, 30).check()
            requests = [cluster.ask(home, "quay/urgent", seq, 60, {"ship": urgent})]
            cluster.await_saved("quay/urgent", "quay/urgent", seq, home)
            requests.append(cluster.ask(home, "quay/normal", seq, 60, {"ship": normal}))
            require(not booked.take(1).ok, "a request was booked without a truck")
            truck.put(f"{seq}a", 30).check()
            berth.put({"id": urgent, "ships": [urgent]}, 30).check()
            if not booked.take(0).ok:
                open_rounds += 1
                booking = booked.take(30).check().value
                passed += booking["ship"] == normal
                say(f"both could flow and nothing was booked yet; then {booking} got the truck")
            truck.put(f"{seq}b", 30).check()
            booked.take(30).check()
            for request in requests:
                request.result().check()
        return not passed, f"the normal request got the truck in {passed} of the {open_rounds} rounds that were open"


if __name__ == "__main__":
    run(case)
