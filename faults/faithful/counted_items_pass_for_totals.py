#!/usr/bin/env python3
"""A change lets no held item reach a reader as neither the old connector nor the new would give it.

Ordinary items pass a component that also keeps a count. The change may be refused. The shapes:
  meter   A record has passed a meter, and waits in a buffer before a transformer that masks its card number. One
          change also masks at the front, and so gives a new port `audit` the buffer's items as they are.
  window  The same, but the item has been paired with a credit by a `binop`, and the credit returns when it is taken.
  latest  A variable also counts its writes. A factor of 10 moves from the rule that reads it to the one that writes it.
  stages  No count: a component has two cells in a row, and a factor of 10 moves from between them to behind them.
`--control` leaves out the count or the credit's return, or has the factor in a transformer behind the component.
"""

from harness.cluster import Answer, Cluster, Verdict, options, require, run, say

IMPORTS = "import reo.binop;\nimport reo.fifofull;\n"
MASK = """transformer<"{'id': value.id, 'card': 'masked'}">"""


def forms(shape: str, control: bool) -> list[tuple[str, str]]:
    """The old and the new connector, each with the text that comes before it."""
    count = "" if control else ", $n' = $n + 1"
    if shape == "latest":
        part = "latest(a?, b!) {{\n#RBA\n$n = 0;\n{{a, ~b}} $m' = a{}{}\n{{~a, b}} $m != null, b = $m{}\n}}"
        body = "(in, out) { latest(in, out) }"
        return [(body, part.format("", count, " * 10")), (body, part.format(" * 10", count, ""))]
    if shape == "stages":
        part = (
            "stages(a?, b!) {{\n#RBA\n{{a, ~b}} $m = null, $m' = a\n"
            "{{~a, ~b}} $m != null, $k = null, $k' = $m{}, $m' = null\n"
            "{{~a, b}} $k != null, b = $k{}, $k' = null\n}}"
        )
        body = "(in, out) { stages(in, y) sync(y, out) }"
        behind = body.replace("sync", 'transformer<"value * 10">'), part.format("", "")
        return [(body, part.format(" * 10", "")), behind if control else (body, part.format("", " * 10"))]
    part = f"{IMPORTS}meter(a?, b!) {{\n#RBA\n$n = 0;\n{{a, b}} b = a{count}\n}}"
    middle = "meter(w, x)"
    if shape == "window":
        middle = f'binop<"a">(w, credit, x) fifofull<"c">({"none" if control else "y"}, credit)'
        middle += " syncdrain(none, none)" * control
    old = f"(in, out) {{ sync(in, w) {middle} fifo<10>(x, y) {MASK}(y, out) }}"
    new = f"(in, out, audit) {{ {MASK}(in, w) {middle} fifo<10>(x, y) {MASK}(y, out) sync(y, audit) }}"
    return [(old, part), (new, part)]


def read(cluster: Cluster, connector: str, port: str) -> Answer:
    if port != "out":
        cluster.ask(0, f"{connector}/out", 1, 2)
    return cluster.take(f"{connector}/{port}", "reader", 1, timeoutMs=2000)


def case() -> Verdict:
    args = options(shape=("meter", "window", "latest", "stages"), control=False)
    old, new = forms(args.shape, args.control)
    port = "audit" if "audit" in new[0] else "out"
    item = {"id": 1, "card": "4111"} if port == "audit" else 7
    with Cluster(size=1, heap="512m") as cluster:
        allowed = []
        for name, (body, parts), reader in ("old", old, "out"), ("new", new, port):
            cluster.try_deploy(name, body, "--force", parts=parts).check()
            cluster.put(f"{name}/in", "writer", 1, item, timeoutMs=500)
            allowed.append(read(cluster, name, reader).value)
        say("left alone, the old and the new connector give", allowed)
        cluster.try_deploy("feed", old[0], "--force", parts=old[1]).check()
        cluster.put("feed/in", "writer", 1, item).check()
        change = cluster.try_deploy("feed", new[0], "--force", "--yes", parts=new[1])
        say(f"exit {change.code}: {change.text}")
        require(change.code == 0 or "was not changed" in change.text or "first" in change.text, change.text)
        answer = read(cluster, "feed", port if change.code == 0 else "out")
    return answer.value in allowed, f"the reader got {answer}"


run(case)
