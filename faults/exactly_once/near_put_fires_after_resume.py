#!/usr/bin/env python3
"""A put that reached a server before its client's `resume` or `forget` does nothing after it (docs/api.md).

No fault: site b is `--rtt` ms from the two others. A put to a `sync` goes to b's server, and its client resumes at the
leader 1 ms later. It is told that the put's seq is unused. A reader that comes half a second later must get nothing.
With `--call forget` the put is the repeat of one that was delivered, and must not come twice. With `--control` the
client waits for 50 ms before it resumes.
"""

import json
import time
from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness.cluster import Verdict, options, run, say
from harness.sites import Sites


def case() -> Verdict:
    args = options(control=False, rtt=10, call=("resume", "forget"), trials=10)
    with Sites("--rtt", f"a-b={args.rtt}ms,b-c={args.rtt}ms,a-c=2ms") as c:
        c.deploy("pipe", "(in, out) { sync(in, out) }", c.site_of(0))
        leader, far = c.leader("pipe"), 1
        wrong = 0
        for trial in range(args.trials):
            name = {"port": "pipe/in", "client": f"pipe/in{trial}"}
            seq = 2 if args.call == "resume" else 1
            first = c.ask(leader, "pipe/in", 1, 5, "item", str(trial))
            c.take("pipe/out", f"reader{trial}", 1, leader).check()
            first.result().check()
            link = HTTPConnection(urlsplit(c.servers[far].http).netloc, timeout=20)
            link.request("POST", "/v1/put", json.dumps(name | {"seq": seq, "value": "item", "timeoutMs": 2000}))
            time.sleep(0.05 if args.control else 0.001)
            answer = c.call(args.call, name, leader).check()
            time.sleep(0.5)
            late = c.take("pipe/out", f"reader{trial}", 2, leader, timeoutMs=200)
            say(f"{args.call}: {answer}; the reader: {late}; the put: {link.getresponse().read().decode().strip()}")
            link.close()
            wrong += late.ok
        return not wrong, f"{wrong} of {args.trials} puts fired half a second after the {args.call} had returned"


if __name__ == "__main__":
    run(case)
