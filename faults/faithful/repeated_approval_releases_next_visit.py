#!/usr/bin/env python3
"""In examples/release, customs approves a container's first visit twice. The second visit must wait for an approval of
its own, and go on when that comes."""

from harness.cluster import Cluster, Verdict, run


def case() -> Verdict:
    with Cluster(1) as c:
        c.cli("deploy", "examples/release/release.treo", "--param", "deadline=4h", "--param", "lease=1h").check()
        for kind in "berth", "crane", "truck":
            two = [{"id": f"{kind} {number}", "terminal": "north", "tonnes": 30} for number in (1, 2)]
            c.call("put", {"port": f"release/{kind}", "client": "yard", "seq": 1, "values": two}).check()

        def approve(seq: int, visit: int) -> None:
            c.put("release/customs", "customs", seq, {"firm": "acme", "visit": f"MSKU 123 #{visit}"}).check()

        def move(seq: int, wait_ms: int) -> str | None:
            """Does the next job, and gives its visit."""
            if not (taken := c.take("release/work", "mover", seq, timeoutMs=wait_ms)).ok:
                return None
            c.put("release/result", f"mover-{seq}", 1, {"ticket": taken.value["ticket"], "value": "moved"}).check()
            return str(taken.value["job"]["visit"])

        for seq in 1, 2:
            approve(seq, 1)
        for visit in 1, 2:
            asked = {"visit": f"MSKU 123 #{visit}", "terminal": "north", "tonnes": 20}
            c.put("release/ask", "acme", visit, asked).check()
        moved = [move(1, 30000), move(2, 2000)]
        approve(3, 2)
        moved.append(move(3, 30000))
    return moved == ["MSKU 123 #1", None, "MSKU 123 #2"], f"two moves before the second approval, one after: {moved}"


if __name__ == "__main__":
    run(case)
