#!/usr/bin/env python3
"""A change lets no held item reach a reader as neither the old connector nor the new would give it.

A filter and a syncdrain form a guard that passes only positive items. -1 waits before such a guard, and one change
moves the guard before it. The change may be refused. The shapes:
  merge  Another input had the same guard already, and the two become one, behind the merger.
  route  Another output of a router had the same guard already, and the two become one, before the router.
  loop   A cell's item can also be sent round to its input again.
  cell   No guard: a factor of 10 moves from a transformer behind a cell into the rule that fills the cell.
`--control` leaves out the other guard or the loop, or puts the factor into a transformer before the cell.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

IMPORTS = "import reo.xrouter;\nimport reo.syncfifo1;\n"
CELL = "cell(a?, b!) {{\n#RBA\n{{a, ~b}} $m' = a * {}\n{{~a, b}} $m != null, b = $m, $m' = null\n}}"


def guard(node: str) -> str:
    return f'filter<"value > 0">({node}, {node}OK) syncdrain({node}, {node}OK)'


def forms(shape: str, control: bool) -> list[tuple[str, str]]:
    """The old and the new connector, each with the text that comes before it."""
    if shape == "cell":
        old = '(in, out) { cell(in, y) transformer<"value * 10">(y, out) }', CELL.format(1)
        if control:
            return [old, ('(in, out) { transformer<"value * 10">(in, x) cell(x, y) sync(y, out) }', CELL.format(1))]
        return [old, ("(in, out) { cell(in, y) sync(y, out) }", CELL.format(10))]
    other = "" if control else guard("z")
    if shape == "merge":
        body = "(in, in2, out) { sync(in, x) sync(in2, z) sync(z, x) fifo<10>(x, y) sync(y, out) "
    elif shape == "route":
        body = "(in, out, out2) { sync(in, x) xrouter(x, w, z) fifo<10>(w, y) sync(y, out) sync(z, out2) "
    else:
        other, back = "", "" if control else "fifo<3>(r, x) "
        body = "(in, out, again) { sync(in, x) syncfifo1(x, y) xrouter(y, out, r) syncdrain(r, again) " + back
    return [(f"{body}{guard('y')} {other} }}", IMPORTS), (f"{body}{guard('x')} }}", IMPORTS)]


def case() -> Verdict:
    args = options(shape=("merge", "route", "loop", "cell"), control=False)
    old, new = forms(args.shape, args.control)
    with Cluster(size=1, heap="512m") as cluster:
        allowed = []
        for name, (body, parts) in ("old", old), ("new", new):
            cluster.try_deploy(name, body, "--force", parts=parts).check()
            cluster.put(f"{name}/in", "writer", 1, -1, timeoutMs=500)
            allowed.append(cluster.take(f"{name}/out", "reader", 1, timeoutMs=500).value)
        say("left alone, the old and the new connector give", allowed)
        cluster.try_deploy("feed", old[0], "--force", parts=old[1]).check()
        cluster.put("feed/in", "writer", 1, -1).check()
        change = cluster.try_deploy("feed", new[0], "--force", "--yes", parts=new[1])
        say(f"exit {change.code}: {change.text}")
        require(change.code == 0 or "take them first" in change.text, change.text)
        answer = cluster.take("feed/out", "reader", 1, timeoutMs=1000)
    return answer.value in allowed, f"the reader got {answer}"


run(case)
