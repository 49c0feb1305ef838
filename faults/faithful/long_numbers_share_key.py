#!/usr/bin/env python3
"""Two integers that differ, such as unsigned 64-bit ids or the numbers of two SIM cards, are not one key of a `join`.
Each finds its own partner, also if the item has the other number too."""

from harness.cluster import Cluster, Verdict, run

NUMBERS = 2**53, 2**63 - 2, 2**63 + 1, 89014103211118510720, -(2**63) - 2, -(2**63) - 1


def case() -> Verdict:
    with Cluster(1) as c:
        c.deploy("j", '(in[1..2], out, late) { join<"value.ids[0]", "1h", 100>(in[1..2], out, late) }')
        keys = [key for number in NUMBERS for key in (number, number + 1)]
        for seq, key in enumerate(keys, 1):
            c.put("j/in[1]", "writer", seq, {"ids": [key]}).check()
        for seq, key in enumerate(reversed(keys), 1):
            c.put("j/in[2]", "writer", seq, {"ids": [key, key - 1]}).check()
        groups = [[group["key"], *(item["ids"][0] for item in group["items"])] for group in c.drain("j/out")[0]]
    return groups == [[key] * 3 for key in reversed(keys)], f"the keys of the groups and of their items: {groups}"


if __name__ == "__main__":
    run(case)
