#!/usr/bin/env python3
"""However many connectors have used up a shard's memory, one that needs little goes on (docs/promises.md, 6).

Connectors fill variables with large values, until no more fit. A neighbour on their shard must then still
set and read a variable, pass a queue, complete a group and hand out a job. --control leaves the variables empty.
With --bytes 1000000 the neighbour's own values are large.
"""

from harness.cluster import Cluster, Verdict, options, run, say

CELLS = 24
HOARD = f"(in[1..{CELLS}], out[1..{CELLS}]) {{ for i = 1..{CELLS} variable(in[i], out[i]) }}"
NEIGHBOUR = """(set, get, in, out, a[1..2], pairs, late, job, work, result, finished, failed) {
  variable(set, get)
  fifo<9>(in, out)
  join<"value.n", "1h", 9>(a[1..2], pairs, late)
  jobs<"value.n", "1h", 1, 9>(job, work, result, finished, failed)
}"""


def hoard(c: Cluster, name: str, size: int) -> int:
    filled = 0
    while filled < CELLS and c.put(f"{name}/in[{filled + 1}]", "p", 1, "x" * size, timeoutMs=300).ok:
        filled += 1
    return filled


def case() -> Verdict:
    args = options(heap="256m", bytes=10, control=False)
    with Cluster(heap=args.heap) as c:
        c.cli("balancer", "off").check()
        sizes = [1_000_000] * 2 + [2_000_000] * 4
        for number in range(len(sizes)):
            c.deploy(f"hoard{number}", HOARD, c.site_of(0), parts="import reo.variable;")
        c.deploy("small", NEIGHBOUR, c.site_of(0), parts="import reo.variable;")
        if not args.control:
            say("cells filled:", [hoard(c, f"hoard{number}", size) for number, size in enumerate(sizes)])
        stuck = []
        for inputs, output in (["set"], "get"), (["in"], "out"), (["a[1]", "a[2]"], "pairs"), (["job"], "work"):
            value = {"n": 1, "pad": "y" * args.bytes}
            answers = [c.put(f"small/{port}", "p", 1, value, timeoutMs=3000) for port in inputs]
            answers.append(c.take(f"small/{output}", "r", 1, timeoutMs=3000))
            if not all(answer.ok for answer in answers):
                say(output, *(str(answer)[:200] for answer in answers))
                stuck.append(output)
        dead = c.dead()
    return not stuck and not dead, f"{dead} servers died; outputs that gave nothing: {stuck}"


if __name__ == "__main__":
    run(case)
