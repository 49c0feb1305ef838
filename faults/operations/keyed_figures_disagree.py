#!/usr/bin/env python3
"""Every view gives one count of a join's items and groups, the metrics count what went wrong in keyed buffers, and
`inspect --key` claims no search that it did not make (docs/operations.md).

A join of three inputs holds seven items: a late group of two, a full group, and an open one of two.
With `--way drain`, each shard keeps three copies, and is shown as only moving just if it waits for nothing else."""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say, until

BODY = """(a[1..3], out, late, in, work, result, done, failed, parcel, shelf) {
  join<"value", "4s", 10>(a[1..3], out, late)
  jobs<"value", "100ms", 1, 10>(in, work, result, done, failed)
  fifo<10>(parcel, shelf)
}"""


def figures() -> Verdict:
    with Cluster(1, "400m") as c:
        c.deploy("c", BODY)
        c.deploy("pairs", BODY.replace('"4s"', '"1h"'))
        for connector in "c", "pairs":
            for port in "a[1]", "a[2]":
                c.put(f"{connector}/{port}", "w", 1, 1).check()
        c.put("pairs/in", "w", 1, 7).check()
        c.take("pairs/work", "w", 1).check()
        c.put("pairs/parcel", "w", 1, 7).check()
        require(until(lambda: 'late_groups_total{connector="c"} 1' in c.metrics(0), 15), "no group is counted as late")
        c.cli("deploy", c.file("c.treo", (c.root / "c.treo").read_text().replace('"4s"', '"1h"')), "--yes").check()
        for seq, (key, inputs) in enumerate([(2, 3), (3, 2)], 2):
            for number in range(1, inputs + 1):
                c.put(f"c/a[{number}]", f"w{seq}", 1, key).check()
        time.sleep(4)
        status = c.call("status", {"connector": "c"}).check().body["connectors"][0]
        (join,) = [buffer for buffer in status["buffers"] if buffer.get("groups")]
        (top,) = [each for each in c.call("top", {}).check().body["connectors"] if each["name"] == "c"]
        (shown,) = [each for each in c.call("inspect", {"connector": "c"}).body["buffers"] if each["fill"]]
        metrics = c.metrics(0)
        found = c.call("inspect", {"connector": "pairs", "key": "7"}).check().body["buffers"]
        searched = {each["name"]: each["searched"] for each in found}
        text = c.cli("inspect", "pairs", "--key", 7).check().out
    items = [status["bufferedItems"], join["items"], top["bufferedItems"], shown["itemsInGroups"]]
    items += [backlog["items"] for backlog in status["backlogs"]]
    wanted = 'buffer_items{connector="c"} 7', 'failed_jobs_total{connector="pairs"} 1'
    missing = [line for line in (*wanted, 'expired_leases_total{connector="pairs"} 1') if line not in metrics]
    say(text, searched)
    truthful = "parcel->shelf holds 1 of 10, which were not searched" in text and not searched["parcel->shelf"]
    right = items == [7] * 5 and join["fill"] == shown["fill"] == 3 and not missing and truthful
    return right, f"the views give {items} items in {join['fill']} groups; metrics that are missing: {missing}"


def drain() -> Verdict:
    with Cluster(4, "400m") as c:
        c.await_health()
        draining = c.start("drain", c.servers[3].id)
        short: set[str] = set()
        moves = 0
        while draining.poll() is None:
            status = c.call("status", {}).check().body
            for shard in status["catalog"], *status["shards"]:
                moves += shard["onlyMoving"]
                needs = shard["waitingFor"] or ""
                only_moves = needs.startswith("its move") and ";" not in needs
                if shard["onlyMoving"] != only_moves or len(shard["copies"]) < 3:
                    short.add(f"{shard['copies']}: {needs}")
            time.sleep(0.02)
        require(draining.returncode == 0, "the drain failed")
    return moves > 0 and not short, f"{moves} looks at moving shards; shown wrongly: {sorted(short)}"


def case() -> Verdict:
    return drain() if options(way=("figures", "drain")).way == "drain" else figures()


if __name__ == "__main__":
    run(case)
