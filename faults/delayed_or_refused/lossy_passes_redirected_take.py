#!/usr/bin/env python3
"""A `lossy` spares a take that a library was given two commits before the put was sent, also at the end of a change.

Eight Python readers take at random moments, and a put comes over HTTP every 50 ms. Each change places the connector
at the next site. The readers stand still for 30 ms after each put, which delays them as a short distance would.
No server has a fault. With `--control` there is no change.
"""

import json
import signal
import time

from harness import services
from harness.cluster import Verdict, background, now, options, require, run
from harness.sites import Sites

RTT_MS = 100
READERS = [f"out{number}" for number in range(8)]
BODY = f"(in, {', '.join(READERS)}) {{ {' '.join(f'lossy(in, {port})' for port in READERS)} }}"
SERVICE = """
import json, random, sys, threading, tidelock, time
def read(reader):
    while True:
        asked, taken = time.monotonic(), reader.take()
        sys.stdout.write(json.dumps([asked, taken.item.parse()]) + "\\n")
        reader.acknowledge(taken.seq)
        time.sleep(random.uniform(0, 2))
cluster = tidelock.connect()
for port in sys.argv[1:]:
    threading.Thread(target=read, args=[cluster.reader(f"feed/{port}", "reader")]).start()
sys.stdin.read()
"""


def case() -> Verdict:
    args = options(changes=16, control=False)
    with Sites("--rtt", ",".join(f"{pair}={RTT_MS}ms" for pair in ("a-b", "a-c", "b-c"))) as c:
        c.deploy("feed", BODY)
        c.await_health()
        connector = c.call("describe", {"connector": "feed"}).check().body["connector"]

        def change() -> None:
            for number in range(args.changes):
                time.sleep(1)
                rules = [{"nodes": "*", "site": "abc"[number % 3]}]
                body = {"name": "feed", "connector": connector, "placement": rules, "confirm": not args.control}
                c.call("deploy", body).check()

        with open(record := c.root / "takes", "w") as out:
            service = services.start(c, services.command(c, "python", SERVICE), *READERS, stdout=out)
        changes, sent, puts = background(change), dict[int, float](), []
        while not changes.done():
            sent[seq := len(sent) + 1] = now()
            puts.append(c.ask(0, "feed/in", 1, 30, seq, str(seq)))
            service.send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            service.send_signal(signal.SIGCONT)
            time.sleep(0.02)
        for put in puts:
            put.result().check()
        service.kill()
        takes = [json.loads(line) for line in record.read_text().splitlines()]
    require(len(takes) > len(READERS), "the readers got nothing")
    # The put before the one that a take got was lost at its port.
    leads_ms = [round((sent[seq - 1] - asked) * 1000) for asked, seq in takes if seq > 1]
    passed = sum(lead > 2 * RTT_MS for lead in leads_ms)
    return not passed, f"{passed} of {len(takes)} takes were passed; the latest lost put followed by {max(leads_ms)} ms"


run(case)
