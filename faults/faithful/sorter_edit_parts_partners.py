#!/usr/bin/env python3
"""A change is refused if the connector is edited "on the ways to two inputs of a join" (docs/operations.md, Where held
items go), since each held item must end as in the old connector or the new.

Messages get their ids from one transformer, and queue. A rule deals requests and replies to a join's inputs in turn.
With --way self, each goes to both inputs: to one by its id, and to the other by the id that it answers. A request waits
in the join while the transformer is edited to give ids in lower case. Both connectors pair it with its reply, so the
change must be refused, or the pair must come. With --control nothing is held at the change.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

DEALER = """dealer(a?, x!, y!) {
  #RBA
  $turn = 0;
  {a, x, ~y} $turn = 0, x = a, $turn' = 1
  {a, y, ~x} $turn = 1, y = a, $turn' = 0
}"""
WAYS = {"rule": "dealer(event, request, reply)", "self": "sync(event, request) sync(event, reply)"}
BODY = """(in, out, late) { transformer<"{'id': value.idCASE, 're': value.reCASE}">(in, keyed) fifo<100>(keyed, event)
  WAY transformer<"{'key': value.id}">(request, part[1]) transformer<"{'key': value.re}">(reply, part[2])
  join<"value.key", "1h", 100>(part[1..2], out, late) }"""


def case() -> Verdict:
    chosen = options(way=tuple(WAYS), control=False)
    body = BODY.replace("WAY", WAYS[chosen.way])
    with Cluster(1, "512m") as c:
        c.deploy("mail", body.replace("CASE", ""), parts=DEALER)
        if not chosen.control:
            c.put("mail/in", "writer", 1, {"id": "A1", "re": ""}).check()
        change = c.try_deploy("mail", body.replace("CASE", ".lowerAscii()"), "--yes", parts=DEALER)
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        if chosen.control:
            c.put("mail/in", "writer", 1, {"id": "A1", "re": ""}).check()
        c.put("mail/in", "writer", 2, {"id": "B1", "re": "A1"}).check()
        pairs = c.drain("mail/out")[0]
    return len(pairs) == 1, f"a request and its reply gave the pairs {pairs}"


if __name__ == "__main__":
    run(case)
