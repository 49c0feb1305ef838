#!/usr/bin/env python3
"""python.md: "After `Unknown`, or a call that was cancelled or interrupted, the next take gets that take's item."

A blocking reader runs the ledger loop of docs/clients.md over a full queue. A timer's signal raises an exception, as
Ctrl-C or an alarm does, but only while the library's call is on the stack. The service goes on with the next call, and
opens its name again if a session gives it nothing or crawls. Its ledger must have every item, and no session may stall.
`--form iterate` uses `next(reader)`. With `--control` the signals come, and raise nothing."""

import json

from harness.cluster import Cluster, Verdict, options, run, say
from harness.services import execute

SERVICE = """
import json, random, signal, sys, time, tidelock
form, raises, count = sys.argv[1], sys.argv[2] == "False", int(sys.argv[3])
class Alarm(Exception):
    pass
def in_call(frame):
    return frame is not None and (frame.f_code.co_name in ("take", "__next__") or in_call(frame.f_back))
def ring(_, frame):
    if raises and in_call(frame):
        raise Alarm
signal.signal(signal.SIGALRM, ring)
ledger, last_seq, interrupts, stalls, end = [], 0, 0, 0, time.monotonic() + 45
cluster = tidelock.connect()
reader = cluster.reader("q/out", "customs")
since, mark = time.monotonic(), 0
while time.monotonic() < end and ledger[-1:] != [count]:
    if time.monotonic() > since + 2:
        if len(ledger) < mark + 20:
            stalls += 1
            reader = cluster.reader("q/out", "customs")
        since, mark = time.monotonic(), len(ledger)
    try:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 2e-4 if form == "iterate" else 3e-3), 1)
        taken = next(reader) if form == "iterate" else reader.take(1)
    except Alarm:
        interrupts += 1
        continue
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
    if isinstance(taken, tidelock.Completed):
        if taken.seq > last_seq:
            last_seq = taken.seq
            ledger.append(taken.item.parse())
        reader.acknowledge(taken.seq)
# A restart brings again what was not acknowledged, and the loop skips it.
with cluster.reader("q/out", "customs") as reader:
    while reader.next_seq <= last_seq and isinstance(taken := reader.take(2), tidelock.Completed):
        if taken.seq > last_seq:
            break
        reader.acknowledge(taken.seq)
print(json.dumps([ledger, interrupts, stalls]))
"""


def case() -> Verdict:
    args = options(form=("take", "iterate"), control=False, items=3000)
    with Cluster(1) as c:
        c.deploy("q", "(in, out) { fifo<100000>(in, out) }")
        c.cli("put", "q/in", feed="".join(f"{number}\n" for number in range(1, args.items + 1))).check()
        ending = execute(c, "python", SERVICE, args.form, args.control, args.items, seconds=70).check()
        ledger, interrupts, stalls = json.loads(ending.out)
        kept = c.call("resume", {"port": "q/out", "client": "customs"}).check().body["kept"]
    lost = sorted(set(range(1, max(ledger))) - set(ledger) - {outcome.get("value") for outcome in kept})
    say("neither in the ledger nor kept:", lost[:20])
    figure = f"{interrupts} interrupts: {len(lost)} of the first {max(ledger)} items lost, {stalls} sessions stalled"
    return not lost and not stalls, figure


if __name__ == "__main__":
    run(case)
