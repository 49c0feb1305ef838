#!/usr/bin/env python3
"""`deploy --max-bytes` holds writers back only at that backlog, and while one key's job is postponed "other keys go on"
(docs/operations.md, Disk space; docs/patterns.md, Retries).

One job is postponed for an hour, and a second of its key waits behind it. Jobs of other keys are then put, worked,
taken and released one by one, so the connector never holds more than three. All of them must pass. With --control no
job waits behind the postponed one.
"""

from itertools import count

from harness.cluster import Answer, Cluster, Verdict, options, run, say

BODY = '(in, work, result, out, failed) { jobs<"value.key", "30s", 3, 1000000>(in, work, result, out, failed) }'
PAD = "x" * 100_000


def case() -> Verdict:
    chosen = options(control=False, mib=16)
    jobs = 2 * (chosen.mib << 20) // len(PAD)
    with Cluster(1, "1g") as c:
        c.try_deploy("weigh", BODY, "--max-bytes", f"{chosen.mib}MiB").check()
        seqs = {port: count(1) for port in ("in", "work", "result", "out")}

        def ask(port: str, value: object = None) -> Answer:
            seq = next(seqs[port])
            body = {"port": f"weigh/{port}", "client": "c", "seq": seq, "done": seq - 1, "timeoutMs": 70_000}
            return c.call("take", body, wait=90) if value is None else c.call("put", body | {"value": value}, wait=90)

        for _ in range(1 if chosen.control else 2):
            ask("in", {"key": "busy"}).check()
        ask("result", {"ticket": ask("work").check().value["ticket"], "error": "busy", "retryMs": 3_600_000}).check()
        passed = 0
        while passed < jobs and ask("in", {"key": passed, "pad": PAD}).ok:
            ask("result", {"ticket": ask("work").check().value["ticket"], "value": 1}).check()
            ask("out").check()
            passed += 1
        if passed < jobs:
            say(c.cli("why", "weigh/in").text)
        held = c.call("status", {"connector": "weigh"}).check().body["connectors"][0]["buffers"][0]["fill"]
    return passed == jobs, f"{passed} of {jobs} jobs of other keys passed, and the connector holds {held} small jobs"


if __name__ == "__main__":
    run(case)
