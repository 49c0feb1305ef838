#!/usr/bin/env python3
"""Two integers that differ, such as unsigned 64-bit ids or the numbers of two SIM cards, are not one key of a `join`.
Either they stay apart, or their puts are refused."""

from cluster import Cluster, Verdict, run

NUMBERS = 2**53, 2**63 - 2, 2**63 + 1, 89014103211118510720, -(2**63) - 2, -(2**63) - 1


def case() -> Verdict:
    with Cluster(1) as c:
        c.deploy("j", '(in[1..2], out, late) { join<"value.id", "1h", 100>(in[1..2], out, late) }')
        for seq, number in enumerate(NUMBERS, 1):
            for port, key in ("j/in[1]", number), ("j/in[2]", number + 1):
                answer = c.put(port, "writer", seq, {"id": key})
                if abs(key) < 2**63:
                    answer.check()
        groups = [[item["id"] for item in group["items"]] for group in c.drain("j/out")[0]]
    mixed = [ids for ids in groups if ids[0] != ids[1]]
    return not mixed, f"{len(mixed)} groups have items of two keys: {mixed}"


if __name__ == "__main__":
    run(case)
