#!/usr/bin/env python3
"""One step brings items of two keys to a `join` that has one place left. It must not then hold over k groups."""

from harness.cluster import Cluster, Verdict, run

BODY = """(in, out, late) {
  transformer<"value[0]">(in, x[1]) transformer<"value[1]">(in, x[2]) join<"value", "1h", 3>(x[1..2], out, late)
}"""


def case() -> Verdict:
    with Cluster(1) as c:
        c.deploy("j", BODY)
        c.put("j/in", "writer", 1, ["a", "b"]).check()
        answer = c.put("j/in", "writer", 2, ["c", "d"], timeoutMs=1000)
    return answer.status == 409, f"the put that opens the third and fourth of 3 groups is {answer.outcome}"


if __name__ == "__main__":
    run(case)
