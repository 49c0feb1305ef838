#!/usr/bin/env python3
"""An item whose cancel has completed does not flow afterwards, and some put can cancel it.

The bag is partitioned by terminal, with --independent, so its items do not lie in the partitions of their ids.
--way remove: a pool's id is `value.id`, as is the partitions' key, but a transformer has unwrapped its resources."""

from harness.cluster import Cluster, Verdict, options, run

WAYS = {
    "cancel": ('(in, out, end, ended) { cancellablebag<"value.id", 10>(in, out, end, ended) }', "terminal"),
    "remove": (
        """(in, out, end) {
          transformer<"value.berth">(in, add) pool<"value.id", "true", 10>(add, end, ask, out) fifofull<0>(none, ask)
        }""",
        "id",
    ),
}
ITEMS = {"cancel": '{"id": "B1", "terminal": "north"}', "remove": '{"id": "north", "berth": {"id": "B1"}}'}


def case() -> Verdict:
    way = options(way=tuple(WAYS)).way
    body, key = WAYS[way]
    with Cluster(1) as c:
        imports = "import reo.cancellablebag; import reo.fifofull;"
        c.try_deploy("quay", body, "--partitions", 4, "--key", key, "--independent", parts=imports).check()
        c.cli("put", "quay/in", ITEMS[way]).check()
        routed = c.cli("put", "quay/end", '"B1"')
        if routed.code != 0:
            for index in range(4):
                c.put(f"quay@{index}/end", "desk", 1, "B1")
        flowed = c.cli("take", "quay/out", "--timeout", "2s").out.strip()
    return not flowed, f"after a {way} that exited with {routed.code}, a take got {flowed or 'nothing'}"


if __name__ == "__main__":
    run(case)
