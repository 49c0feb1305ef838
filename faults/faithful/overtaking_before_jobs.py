#!/usr/bin/env python3
"""An accepted change gives each held item a fate that the old connector or the new would have given it, which includes
an order that both guarantee. Here every connector keeps one berth's events in order.

Filters share the berths between two queues, which meet before `jobs`, or with `--way throttle` before a throttle. A
change moves the threshold while berth 4 has events in the first queue, and its later events go by the second. It must
be refused, as it is with `--way plain`, or keep the order. With `--control` it only makes the queues larger.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

IMPORT = "import reo.fifofull;"
TAILS = {
    "jobs": (", work, result, failed", 'jobs<"value.berth", "1h", 3, 1>(m, work, result, out, failed)'),
    "throttle": ("", 'sync(m, out) fifofull<"t">(u, t) syncdrain(m, t) delay<"100ms", 1>(t, u)'),
    "plain": ("", "sync(m, out)"),
}


def case() -> Verdict:
    args = options(way=tuple(TAILS), control=False)
    ports, tail = TAILS[args.way]

    def lanes(threshold: int, size: int) -> str:
        return (
            f'(in, out{ports}) {{ filter<"value.berth <= {threshold}">(in, a) fifo<{size}>(a, m) '
            f'filter<"value.berth > {threshold}">(in, b) fifo<{size}>(b, m) {tail} }}'
        )

    with Cluster(1, "512m") as c:
        c.deploy("events", lanes(5, 9), parts=IMPORT)
        for n in range(1, 9):
            if n == 5:
                body = lanes(5, 20) if args.control else lanes(2, 9)
                change = c.try_deploy("events", body, "--yes", parts=IMPORT)
                say(f"deploy: exit {change.code}: {change.text}")
                require(change.code in (0, 1), change.text)
            c.put("events/in", "crane", n, {"berth": 4, "n": n}).check()
        came = []
        for n in range(1, 9):
            if args.way == "jobs":
                ticket = c.take("events/work", "worker", n).check().value["ticket"]
                c.put("events/result", "worker", n, {"ticket": ticket, "value": 0}).check()
            item = c.take("events/out", "reader", n).check().value
            came.append(item.get("job", item)["n"])
    return came == list(range(1, 9)), f"the events 1 to 8 of one berth came as {came}"


if __name__ == "__main__":
    run(case)
