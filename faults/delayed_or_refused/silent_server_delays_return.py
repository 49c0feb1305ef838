#!/usr/bin/env python3
"""A library's take that comes during a change counts, also while a follower is silent.

One server stands still, as a machine without power does. It leads neither the catalog nor the connector, which has a
`lossy` before each of its Java readers, and is changed. They take while it stands still, and a put comes 1 s later.
Each take must get that item. With `--healthy` no server stands still. With `--control` they take before the change.
"""

import time
from ast import literal_eval
from functools import partial

from harness.cluster import Verdict, background, options, require, run, say, until
from harness.services import command, hear, start, tell
from harness.sites import Sites

READERS = 12
BODY = f"(in, out[1..{READERS}], jobs, done) {{ fifo<1000>(jobs, done) for i = 1..{READERS} lossy(in, out[i]) }}"
PROGRAM = """
    List<PortReader> readers = new ArrayList<>();
    for (int i = 1; i <= Integer.parseInt(args[0]); i++) {
        readers.add(Tidelock.connect().reader("feed/out[" + i + "]", "monitor"));
    }
    System.out.println("open");
    ExecutorService threads = Executors.newCachedThreadPool();
    while (System.in.read() >= 0) {
        List<Future<Outcome>> takes = new ArrayList<>();
        for (PortReader reader : readers) takes.add(threads.submit(() -> reader.take()));
        int late = 0;
        for (Future<Outcome> take : takes) late += take.get().toString().contains("first") ? 0 : 1;
        System.out.println(late);
    }"""


def case() -> Verdict:
    args = options(control=False, healthy=False, trials=4, megabytes=25)
    with Sites("--rtt", "a-b=120ms,a-c=120ms,b-c=120ms", heap="1g") as c:
        c.await_health()
        home, third = c.others(c.index(c.call("status", {}).body["catalog"]["leader"]))
        c.deploy("feed", BODY, c.site_of(home))
        readers = start(c, command(c, "java", PROGRAM), READERS)
        for put in [c.ask(home, "feed/jobs", 1, 60, "x" * 1_000_000, str(n)) for n in range(args.megabytes)]:
            put.result().check()
        hear(readers)
        connector = c.call("describe", {"connector": "feed"}).check().body["connector"]
        if not args.healthy:
            c.fail("pause", third)
            time.sleep(4)
        for trial in range(1, args.trials + 1):
            rules = [{"nodes": "*", "site": c.servers[home].site}]
            longer = literal_eval(str(connector).replace("1000", str(1000 + trial)))
            body = {"name": "feed", "connector": longer, "placement": rules, "confirm": True}
            if args.control:
                tell(readers)
                time.sleep(1)
            changed = background(partial(c.call, "deploy", body, home))
            still = until(lambda: "chang" in str(c.call("why", {"port": "feed/in"}, home).body), 15, 0.02)
            require(still, "the connector never stood still")
            since = time.monotonic()
            time.sleep(0.2)
            if not args.control:
                tell(readers)
            time.sleep(1)
            put_at = c.put("feed/in", "writer", 2 * trial - 1, "first", home).check().at
            changed.result()
            time.sleep(2.5)
            c.put("feed/in", "writer", 2 * trial, "second", home).check()
            late = int(hear(readers))
            say(f"the change took {put_at - since:.1f} s, and {late} takes missed the item")
            if late:
                return False, f"in change {trial}, the item was lost past {late} of {READERS} waiting takes"
    return True, f"all takes counted in {args.trials} changes"


run(case)
