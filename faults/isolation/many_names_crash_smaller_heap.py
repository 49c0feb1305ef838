#!/usr/bin/env python3
"""On shrunken heaps a connector sleeps with 429 and keeps everything. No server dies, and other connectors go on.

Under --large heaps, a `mailbox` gets one small item for each of --names names, which is within its limit. With --way
jobs each of a third as many keys gets three jobs, and with --way log each of 40,000 subscribers has a filter of 4 KB.
All servers restart with --small heaps, and the items of a plain queue must come out. A backup must work. The
connector must then be whole under the large heaps again, or with --drop it is purged, or as a log undeployed.
With --control the same items go to 100 names."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, Verdict, options, run, say, until
from harness.neighbours import fill_queue, restart_and_read

BODIES = {
    "mailbox": '(in, out, unclaimed) { mailbox<"value.to", "7d", 1000000>(in, out, unclaimed) }',
    "jobs": '(in, out, result, done) { jobs<"value.to", "1h", 3, 1000000>(in, out, result, done, done) }',
    "log": '(in, out) { log<"7d", 1000>(in, out) }',
}
SUBSCRIBERS = 40_000


def subscribe(c: Cluster, number: int) -> None:
    where = f"value.to == 'customer-{number}' || value.to == '{'x' * 4000}'"
    c.call("seek", {"port": "post/out", "client": f"customer-{number}", "to": "oldest", "where": where}).check()


def held(c: Cluster) -> object:
    return c.call("status", {"connector": "post"}).body["connectors"][0].get("bufferedItems")


def drops(c: Cluster, way: str) -> bool:
    if way == "log":
        return c.cli("undeploy", "post", "--force").code == 0
    for buffer in json.loads(c.cli("inspect", "post", "--json").out)["buffers"]:
        say(c.cli("purge", "post", buffer["name"], "--yes").text)
    return c.put("post/in", "late", 1, {"to": "late"}, timeoutMs=10_000).ok and until(lambda: held(c) == 1, 10)


def case() -> Verdict:
    args = options(way=tuple(BODIES), large="4g", small="256m", names=500_000, servers=3, drop=False, control=False)
    with Cluster(args.servers, args.large) as c:
        queue = fill_queue(c)
        c.deploy("post", BODIES[args.way], c.site_of(0))
        count = 2 if args.way == "log" else args.names
        names = 100 if args.control else count // 3 if args.way == "jobs" else count
        if args.way == "log":
            with ThreadPoolExecutor(32) as pool:
                list(pool.map(lambda number: subscribe(c, number), range(100 if args.control else SUBSCRIBERS)))
        items = "".join(f'{{"to":"customer-{key % names}"}}\n' for key in range(count))
        c.cli("put", "post/in", "--timeout", "60s", feed=items).check()
        c.heap = args.small
        right, figure = restart_and_read(c, queue, rest=15, patience=10)
        say("a take under the small heaps:", c.take("post/out", "customer-0", 1, timeoutMs=1000))
        if not right or c.cli("backup", c.root / "backup").code != 0 or c.dead():
            return False, figure
        if args.drop:
            dropped = drops(c, args.way)
            return dropped and not c.dead(), f"{figure}; it could be dropped: {dropped}"
        c.heap = args.large
        c.kill_everything()
        c.up()
        until(lambda: c.ready(0), 60)
        say("a take under the large heaps:", taken := c.take("post/out", "customer-1", 1, timeoutMs=20_000), held(c))
        its_own = taken.ok and (args.way == "jobs" or "customer-1'" in str(taken.value))
        whole = its_own and until(lambda: held(c) in (count, count - 1, count - 2), 10)
        return whole, f"{figure}; it was whole afterwards: {whole}"


if __name__ == "__main__":
    run(case)
