#!/usr/bin/env python3
"""In examples/release, a firm gets one reply, and a resource serves one request at a time.

The operator puts a truck again while it is booked, as a start-up script does that is run twice. That put may be
refused or ignored. In the way `reply` the move then ends, and its firm must hear so, and a second firm must get the
berth and the crane. In the way `twice` there are two berths and cranes, and the one truck must not be in two jobs
at once.
With --control the truck is not put again."""

from harness.cluster import Cluster, Json, Verdict, options, run


def case() -> Verdict:
    args = options(way=("reply", "twice"), control=False)
    with Cluster(1, heap="400m") as c:

        def add(kind: str, number: int, by: str = "yard") -> None:
            resource = {"id": f"{kind} {number}", "terminal": "north", "tonnes": 30}
            c.put(f"release/{kind}", by, number, resource, timeoutMs=3000)

        def book(number: int) -> Json | None:
            firm, visit = f"firm-{number}", f"V{number}"
            c.put("release/customs", "customs", number, {"firm": firm, "visit": visit}).check()
            c.put("release/ask", firm, 1, {"visit": visit, "terminal": "north", "tonnes": 12}).check()
            job: Json | None = c.take("release/work", "mover", number, timeoutMs=3000).value
            return job

        times = "--param", "deadline=4h", "--param", "lease=10m"
        c.cli("deploy", "examples/release/release.treo", *times).check()
        for kind in "berth", "crane", "truck":
            add(kind, 1)
        first = book(1)
        assert first
        if not args.control:
            add("truck", 1, by="yard-again")
        if args.way == "twice":
            add("berth", 2)
            add("crane", 2)
            second = book(2)
            trucks = [job["job"]["truck"]["id"] for job in (first, second) if job]
            return second is None, f"the jobs under way have {trucks}"
        c.put("release/result", "mover", 1, {"ticket": first["ticket"], "value": "moved"}).check()
        reply = c.take("release/reply", "firm-1", 1, timeoutMs=5000)
        second = book(2)
        letters = len(c.call("dead-list", {"connector": "release"}).check().body["letters"])
        healthy = c.cli("status", "--check").code == 0
    figure = f"a reply: {reply.ok}; the next firm booked: {bool(second)}; dead letters: {letters}; healthy: {healthy}"
    return reply.ok and bool(second), figure


if __name__ == "__main__":
    run(case)
