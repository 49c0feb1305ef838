#!/usr/bin/env python3
"""An operator alerts on /metrics for two things: a queue that is full, and any dead letter. Two equal connectors have a
filter between two buffers of 10 places. One is full of 20 good items and blocks its writer.
The other has 20 dead letters.

The full one's buffer_items is at least half of its buffer_capacity, and the gauges tell the two connectors apart."""

import re
import time

from harness.cluster import Cluster, Verdict, require, run, say

BODY = '(in, out) { fifo<10>(in, a) filter<"value.amount > 0">(a, b) fifo<10>(b, out) }'


def gauges(text: str, connector: str) -> dict[str, float]:
    series = re.findall(rf'^tidelock_(\S*connector="{connector}"\S*) (\S+)', text, re.M)
    named = {re.sub(rf',?connector="{connector}"', "", name).removesuffix("{}"): float(value) for name, value in series}
    return {name: value for name, value in named.items() if not re.match(r"connector_(puts|takes|steps)_total", name)}


def case() -> Verdict:
    with Cluster(size=1) as c:
        for name, value in ("full", {"amount": 1}), ("poisoned", {"amonut": 1}):
            c.deploy(name, BODY)
            for seq in range(1, 21):
                c.put(f"{name}/in", "shop", seq, value).check()
        require(c.put("full/in", "shop", 21, {"amount": 1}, timeoutMs=500).outcome == "refused", "it is not full")
        time.sleep(4)
        text = c._request("/metrics", None, 0, 10)[1]
        say("top:", {entry["name"]: entry["fill"] for entry in c.call("top", {}).check().body["connectors"]})
    full, poisoned = gauges(text, "full"), gauges(text, "poisoned")
    say("full:", full, "\npoisoned:", poisoned)
    share = full["buffer_items"] / full["buffer_capacity"]
    alike = "the same gauges as" if full == poisoned else "other gauges than"
    figure = f"a full connector reads as {share:.2%} full, with {alike} one with 20 dead letters"
    return share >= 0.5 and full != poisoned, figure


if __name__ == "__main__":
    run(case)
