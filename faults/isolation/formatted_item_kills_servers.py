#!/usr/bin/env python3
"""Whatever a connector's clients do within the limits, no server dies and other connectors go on. An expression
that passes a limit fails, and its item becomes a dead letter.

A transformer behind a fifo writes a field into a text with `format`. One put of under 2 MiB has a list of large numbers
in that field, each of which `%s` writes with 309 digits.
--times 3 --heap 1g: the text has the field three times, which a larger heap does not hold either.
--control: the list is as long, and its numbers are small."""

import time

from harness.cluster import Cluster, Verdict, options, run, say, until

BODY = """(in, out) { fifo<10>(in, x) transformer<"'Weights: %s'.format([value.weights])">(x, y) fifo<10>(y, out) }"""


def case() -> Verdict:
    args = options(control=False, heap="512m", times=1)
    with Cluster(3, args.heap) as c:
        neighbour = c.queue_on(0)
        c.deploy("d", BODY.replace("%s", "%s " * args.times).replace("value.weights", "value.weights, " * args.times))
        weights = (",1.125" if args.control else ",1e308") * 349_000
        say(
            "the put:", c.cli("put", "d/in", "--timeout", "20s", feed=f'{{"weights":["\\u20ac"{weights}]}}\n').last_line
        )
        until(lambda: c.dead() >= 2 or c.call("dead-list", {"connector": "d"}, wait=5).body.get("letters"), 30)
        time.sleep(3)
        dead = c.dead()
        c.explain_deaths()
        served = any(c.put(f"{neighbour}/in", "w", 1, 1, via, timeoutMs=3000).ok for via in range(c.size))
        if dead:
            c.start_up()
            time.sleep(25)
            c.reload()
            say(f"25 s after `up`, {c.dead()} are dead")
        return not dead and served, f"{dead} of 3 servers died, and another connector {'ran' if served else 'stopped'}"


if __name__ == "__main__":
    run(case)
