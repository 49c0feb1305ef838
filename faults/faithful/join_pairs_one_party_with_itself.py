#!/usr/bin/env python3
"""A `join` gathers one item from each input, and a change is refused if held items "could end as in neither connector"
(docs/language.md; docs/operations.md, Where held items go). So no group is ever two approvals of one party.

Customs has approved a container, and the carrier has not. A change then lists the join's inputs in the other order,
or with --way shift replaces the carrier, which was listed first, by the harbour, listed last. Customs approves the
same container again, and nobody else does. Nothing may leave by `approved`. For a second container, the other party
does approve, so that must leave by `approved`, with one item of each. With --control the change alters only the
join's time.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say


def body(first: str, second: str, time: str) -> str:
    return f"""({first}, {second}, approved, late) {{ sync({first}, by[1]) sync({second}, by[2])
        join<"value.container", "{time}", 1000>(by[1..2], approved, late) }}"""


def case() -> Verdict:
    chosen = options(way=("swap", "shift"), control=False)
    other = "harbour" if chosen.way == "shift" and not chosen.control else "carrier"
    after = body("carrier", "customs", "2h") if chosen.control else body("customs", other, "1h")
    with Cluster(1, "512m") as c:
        c.deploy("release", body("carrier", "customs", "1h"))
        c.put("release/customs", "customs", 1, {"container": "A", "by": "customs"}).check()
        c.put("release/customs", "customs", 2, {"container": "B", "by": "customs"}).check()
        change = c.try_deploy("release", after, "--yes")
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        other = other if change.code == 0 else "carrier"
        c.put("release/customs", "customs", 3, {"container": "A", "by": "customs"}).check()
        c.put(f"release/{other}", other, 1, {"container": "B", "by": other}).check()
        groups, last = c.drain("release/approved")
        require(last.outcome == "refused", last)
    approved = {group["key"]: sorted(item["by"] for item in group["items"]) for group in groups}
    due = {"B": sorted(["customs", other])}
    return approved == due, f"approved: {approved}; either connector would give {due}"


if __name__ == "__main__":
    run(case)
