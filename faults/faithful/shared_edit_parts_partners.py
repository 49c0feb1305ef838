#!/usr/bin/env python3
"""A change is refused if the connector is edited "on the ways to two inputs of a join" (docs/operations.md, Where held
items go), since each held item must end as in the old connector or the new.

Orders and payments come by one port, get their key from one transformer, queue, and are sorted to a join's inputs. An
order waits in the join while the transformer is edited to give keys in lower case. Both connectors pair it with its
payment, so the change must be refused, or the pair must come. With --control there is no queue before the sorting.
"""

import time

from harness.cluster import Cluster, Verdict, now, options, require, require_in_time, run, say

WAIT = 20
BODY = """(in, paid, late) { transformer<"{'key': value.id, 'kind': value.kind}">(in, keyed) fifo<100>(keyed, event)
  filter<"value.kind == 'order'">(event, part[1]) filter<"value.kind == 'payment'">(event, part[2])
  join<"value.key", "20s", 100>(part[1..2], paid, late) }"""


def case() -> Verdict:
    body = BODY.replace("fifo<100>", "sync") if options(control=False).control else BODY
    with Cluster(1, "512m") as c:
        c.deploy("orders", body)
        began = now()
        c.put("orders/in", "shop", 1, {"id": "A1", "kind": "order"}).check()
        change = c.try_deploy("orders", body.replace("value.id", "value.id.lowerAscii()"), "--yes")
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        c.put("orders/in", "shop", 2, {"id": "A1", "kind": "payment"}).check()
        require_in_time(now() < began + WAIT - 1, "the payment came too late")
        time.sleep(WAIT + 1)
        paid, late = c.drain("orders/paid")[0], c.drain("orders/late")[0]
    return len(paid) == 1 and not late, f"`paid` gave {paid}, and `late` gave {late}"


if __name__ == "__main__":
    run(case)
