#!/usr/bin/env python3
"""Promise 5: an enabled step "waits for no part that it does not need". Each of three sites has an input, whose items
go by their value to the output of one of the other two. Sites a and c are 2 ms apart. Items go from c to a, and
nobody uses a port at b. So no put may wait for b: not for its distance, 80 ms, nor with `--fault pause` while its
server stands still. With `--control`, the wire between b and c is left out, so that the three fragments form no
ring."""

import statistics
import time

from harness.cluster import Verdict, background, now, options, require, run, say
from harness.sites import Client, Sites, pins

ARGS = options(control=False, fault=("none", "pause"), rtt=80)
WIRES = ("ab", "ba", "ac", "ca") if ARGS.control else ("ab", "ba", "ac", "ca", "bc", "cb")
BODY = " ".join(f"""filter<"value == '{wire[1]}'">(i{wire[0]}, o{wire[1]})""" for wire in WIRES)


def case() -> Verdict:
    with Sites("--rtt", f"a-b={ARGS.rtt}ms,a-c=2ms,b-c={ARGS.rtt}ms") as c:
        c.deploy("ring", f"(ia, ib, ic, oa, ob, oc) {{ {BODY} }}", pins(a="ia oa", b="ib ob", c="ic oc"))
        c.await_health()
        at_a, at_b, at_c = (c.leader("ring", port) for port in ("ia", "ib", "ic"))
        require(len({at_a, at_b, at_c}) == 3, "two fragments share a server")
        writer, reader = Client(c, "ring/ic", "w", at_c), Client(c, "ring/oa", "r", at_a)

        def item() -> int:
            take = background(lambda: reader.take(20))
            time.sleep(0.25)
            began = now()
            put = writer.put("a", 20).check()
            take.result().check()
            return round(1000 * (put.at - began))

        waits = [item() for _ in range(20)][5:]
        say("ms for each put:", waits)
        if ARGS.fault == "none":
            median = statistics.median(waits)
            return median < ARGS.rtt, f"a put between two sites that are 2 ms apart took {median} ms"
        take = background(lambda: reader.take(20))
        time.sleep(0.25)
        c.fail("pause", at_b)
        began = now()
        waited = writer.put("a", 20).check().at - began
        take.result().check()
        return waited < 0.25, f"a put that does not touch the paused site took {waited:.2f} s"


run(case)
