#!/usr/bin/env python3
"""Every view shows the backlog of a subscriber that is down: its bytes, age and trend, and the limit that it meets.

Events of 1 KB go to two subscribers at `--rate`, and only one reads. The other's buffer grows for `--seconds`, until it
meets the `--limit`. The leader is then killed, and at last the subscriber returns.
With `--split` it is at another site."""

import json
import re
import subprocess
import time

from harness import services
from harness.cluster import Cluster, Json, Verdict, now, options, run, say, until
from harness.sites import pins

ITEM_BYTES = 1000
SERVICE = """
import { connect } from "tidelock";
const [port, rate] = [process.argv[2], Number(process.argv[3])];
const writer = port === "in" ? await connect().writer("events/in", { client: "source" }) : undefined;
const reader = writer ? undefined : await connect().reader(`events/${port}`, { client: "subscriber" });
console.log("open");
for (let n = 0, began = Date.now(); ; ) {
  const next = async () =>
    writer ? writer.put(String(n++).padEnd(998, "x")) : reader.acknowledge((await reader.take(void n++)).seq);
  await Promise.all(Array.from({ length: rate / 10 }, next));
  await new Promise((resolve) => setTimeout(resolve, Math.max(0, began + (1000 * n) / rate - Date.now())));
}"""
COMMANDS = [("status",), ("top", "--once"), ("why", "events/in")]


def views(c: Cluster) -> list[Json]:
    """The absent subscriber's backlog in `status`, `top`, `why` and the metrics, wherever it is listed."""
    via = next(server for server in range(c.size) if c.alive(server))
    replies = [c.call(method, {}, via).check().body["connectors"][0] for method in ("status", "top")]
    replies.append(c.call("why", {"port": "events/in"}, via).check().body)
    found = [backlog for reply in replies for backlog in reply["backlogs"] if backlog["buffer"] == "in->audit"]
    text = "".join(c.metrics(server) for server in range(c.size) if c.alive(server))
    gauges = {name: float(n) for name, n in re.findall(r'tidelock_backlog_(\w+)\{buffer="in->audit".*\} (\S+)', text)}
    limit = re.search(r'backlog_limit\{buffer="in->audit".*limit="(.*)"', text)
    if gauges:
        figures = {"oldestMs": 1000 * gauges["age_seconds"], "growthPerSecond": gauges.get("growth")}
        found.append({**gauges, **figures, "limit": limit and limit[1]})
    return found


def case() -> Verdict:
    args = options(limit=("max-bytes", "places"), rate=5000, seconds=25, split=False)
    most = args.rate * args.seconds
    wrong = []
    with Cluster(heap="256m") as c:
        places, quota = (most, []) if args.limit == "places" else (10**9, ["--max-bytes", most * ITEM_BYTES])
        body = f"(in, mail, audit) {{ fifo<{places}>(in, mail) fifo<{places}>(in, audit) }}"
        c.try_deploy("events", body, *quota, rules=pins(a="in mail", b="audit") if args.split else "").check()
        program = services.command(c, "typescript", SERVICE)

        def start(port: str, rate: int) -> subprocess.Popen[str]:
            services.hear(service := services.start(c, program, port, rate))
            return service

        def expect(trend: str, limit: str | None, patience: float) -> None:
            def is_true(backlog: Json) -> bool:
                growth = backlog["growthPerSecond"]
                if growth is None or trend != ("grows" if growth > 0 else "shrinks" if growth else "steady"):
                    return False
                aged = trend == "shrinks" or abs(backlog["oldestMs"] / 1000 - (now() - began)) < 4
                sized = 0 <= backlog["bytes"] - backlog["items"] * ITEM_BYTES < 2 << 20
                return bool(aged and sized and backlog["limit"] == limit)

            right = until(lambda: sum(map(is_true, views(c))) == 4, patience)
            printed = [command.communicate()[0] for command in [c.start(*words) for words in COMMANDS]]
            say("\n".join(printed))
            row = f"in->audit .*MiB .*{trend}.* {limit or 'none'}"
            if not right or not all(re.search(row, text) for text in printed):
                wrong.append(f"while it {trend}: {views(c)}")

        start("mail", 2 * args.rate)
        writer, began = start("in", args.rate), now()
        expect("grows", None, 15)
        expect("steady", args.limit, 6 * args.seconds)
        c.stop(c.leader("events", "audit"), "kill")
        time.sleep(2)
        expect("steady", args.limit, 30)
        buffers = json.loads(c.cli("inspect", "events", "--limit", 500, "--json").check().out)["buffers"]
        oldest = [int(item["value"].rstrip("x")) for b in buffers if b["name"] == "in->audit" for item in b["items"]]
        if oldest != list(range(500)):
            wrong.append(f"inspect gave {len(oldest)} items")
        writer.kill()
        start("audit", args.rate // 2)
        expect("shrinks", None, 20)
    return not wrong, f"wrong: {wrong}"


if __name__ == "__main__":
    run(case)
