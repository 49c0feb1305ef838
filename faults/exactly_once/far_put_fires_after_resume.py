"""A put that reached a server before its client's `resume` or `forget` does nothing after it (docs/api.md).

No fault: site b is `--rtt` ms from the two others. A put goes to b's server. `--wait` seconds later its client resumes
at the leader, and is told that the put's seq is unused. The put must not fire. With `--call forget` the put is the
repeat of one that has completed, and must not come twice. With `--control` the client waits for a whole round trip.
"""

import json
import time
from http.client import HTTPConnection
from urllib.parse import urlsplit

from harness.cluster import Verdict, options, run, say
from harness.sites import Sites


def case() -> Verdict:
    args = options(control=False, rtt=140, wait=0.02, call=("resume", "forget"), trials=8)
    with Sites("--rtt", f"a-b={args.rtt}ms,b-c={args.rtt}ms,a-c=2ms") as cluster:
        port = cluster.queue_on(0) + "/in"
        leader, far = cluster.leader("cold0"), 1
        for seq in range(1, 6):
            cluster.put(port, "warm", seq, "warm", far).check()
        cluster.drain("cold0/out", leader)
        wrong = 0
        for trial in range(args.trials):
            for method in "forget", "resume":
                cluster.call(method, {"port": "cold0/out", "client": "drain"}, leader).check()
            name = {"port": port, "client": f"{port}{trial}"}
            if args.call == "forget":
                cluster.ask(leader, port, 1, 5, "item", str(trial)).result().check()
            link = HTTPConnection(urlsplit(cluster.servers[far].http).netloc, timeout=20)
            link.request("POST", "/v1/put", json.dumps(name | {"seq": 1, "value": "item"}))
            time.sleep(args.rtt / 1000 if args.control else args.wait)
            answer = cluster.call(args.call, name, leader).check()
            say(f"{args.call}: {answer}; the put: {link.getresponse().read().decode()}")
            link.close()
            items = cluster.drain("cold0/out", leader)[0]
            wrong += len(items) > answer.body.get("nextSeq", 2) - 1
        return not wrong, f"{wrong} of {args.trials} puts fired after the {args.call}"


run(case)
