#!/usr/bin/env python3
"""In examples/release, customs approves a container's first visit twice. The second visit must wait for an approval of
its own, and go on when that comes."""

from harness.cluster import Cluster, Verdict, run


def case() -> Verdict:
    with Cluster(1) as c:
        c.cli("deploy", "examples/release/release.treo", "--param", "deadline=4h", "--param", "lease=1h").check()
        for kind in "berth", "crane", "truck":
            c.call("put", {"port": f"release/{kind}", "client": "yard", "seq": 1, "values": [1, 2]}).check()

        def approve(party: str, seq: int, visit: int) -> None:
            c.put(f"release/{party}", party, seq, {"container": "MSKU 123", "visit": visit}).check()

        def move(seq: int) -> list[int]:
            """Does the next job, and gives the visits that its two approvals are for."""
            job = c.take("release/work", "mover", seq, timeoutMs=30000).check().value
            c.put("release/result", "mover", seq, {"ticket": job["ticket"], "value": "moved"}).check()
            return [approval["visit"] for approval in job["job"]["approvals"]]

        for seq in 1, 2:
            approve("customs", seq, 1)
        for visit in 1, 2:
            approve("carrier", visit, visit)
        approve("customs", 3, 2)
        moved = [move(1), move(2)]
    return moved == [[1, 1], [2, 2]], f"the visits that customs and the carrier had approved for each move: {moved}"


if __name__ == "__main__":
    run(case)
