#!/usr/bin/env python3
"""After a mend, `dead retry` moves each letter back. One stays only if its buffer is full or gone, or "after a change
that would not have carried an item in that buffer" (docs/operations.md, Dead letters). The mend here edits one
expression.

--way earlier: a filter before the queue was once edited while the queue held an order. That order has long been
taken when a new one is put and becomes a letter. The mend does carry another item in that very buffer. --way
subscriber: the earlier change only added a subscriber with a queue of its own. With --control the queue was empty
at the earlier change. --way second and --way delay: as earlier, but the letter leaves a second queue, or a delay.
--way cell: it leaves a queue behind a cell.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

PARTS = "import reo.syncfifo1;"


def case() -> Verdict:
    chosen = options(way=("earlier", "subscriber", "second", "delay", "cell"), control=False)
    first = '(in, out) { filter<"value.n > 0">(in, a) fifo<9>(a, b) transformer<"value.teu">(b, out) }'
    queues = {
        "second": 'fifo<9>(a, m) filter<"true">(m, n) fifo<9>(n, b)',
        "delay": 'delay<"1ms", 9>(a, b)',
        "cell": "syncfifo1(a, m) fifo<9>(m, b)",
    }
    first = first.replace("fifo<9>(a, b)", queues.get(chosen.way, "fifo<9>(a, b)"))
    if chosen.way != "subscriber":
        second = first.replace("> 0", ">= 0")
    else:
        second = first.replace("(in, out) {", "(in, out, audit) { fifo<9>(in, audit)")
    with Cluster(1, "512m") as c:
        c.deploy("orders", first, parts=PARTS)
        if chosen.control:
            c.try_deploy("orders", second, "--yes", parts=PARTS).check()
        c.put("orders/in", "shop", 1, {"n": 1, "teu": 1}).check()
        c.try_deploy("orders", second, "--yes", parts=PARTS).check()
        c.take("orders/out", "yard", 1).check()

        c.put("orders/in", "shop", 2, {"n": 2}).check()
        require(c.take("orders/out", "yard", 2, timeoutMs=500).status == 409, "the bad order passed")
        c.put("orders/in", "shop", 3, {"n": 3, "teu": 3}).check()
        mended = second.replace("value.teu", "has(value.teu) ? value.teu : 0")
        say(c.try_deploy("orders", mended, "--yes", parts=PARTS).text)
        retry = c.cli("dead", "retry", "orders", "--all")
        say(f"dead retry: exit {retry.code}: {retry.text}")
        came = c.drain("orders/out")[0]
    return came == [3, 0], f"after the mend and the retry, {came} came where [3, 0] were due"


if __name__ == "__main__":
    run(case)
