#!/usr/bin/env python3
"""One edited expression is accepted with items held, unless those very items have passed an earlier edit
(docs/operations.md, Where held items go). After a refusal it is enough to "take the items first".

A filter before a `jobs` is edited while that holds a job. That job and the next leave, but the buffer is never empty.
Then a transformer behind it is edited, and once more after all that was held at that try has left too. One of the
tries must be accepted. --buffer delay has a `delay` there, and --control a `fifo`. With --backlog a finished job
always waits at `out`.
"""

from harness.cluster import Cluster, Verdict, options, run, say

BUFFERS = {
    "jobs": 'jobs<"", "1h", 3, 9>(a, work, result, b, failed)',
    "delay": 'delay<"1ms", 9>(a, b)',
    "fifo": "fifo<9>(a, b)",
}


def case() -> Verdict:
    chosen = options(buffer=("jobs", "delay"), backlog=False, control=False)
    kind = "fifo" if chosen.control else chosen.buffer
    ports = "in, out, work, result, failed" if kind == "jobs" else "in, out"
    first = f'({ports}) {{ filter<"value > 0">(in, a) {BUFFERS[kind]} transformer<"[value]">(b, out) }}'
    second = first.replace("> 0", ">= 0")
    codes = []
    with Cluster(1, "512m") as c:
        c.deploy("c", first)
        c.put("c/in", "shop", 1, 1).check()
        c.try_deploy("c", second, "--yes").check()
        for seq in range(1, 7):
            c.put("c/in", "shop", seq + 1, seq + 1).check()
            if kind == "jobs":
                ticket = c.take("c/work", "worker", seq).check().value["ticket"]
                c.put("c/result", "worker", seq, {"ticket": ticket, "value": seq}).check()
            if seq > 1 or not chosen.backlog:
                c.take("c/out", "yard", seq - chosen.backlog).check()
            if seq % 3 == 0:
                change = c.try_deploy("c", second.replace("[value]", "[value, 2]"), "--yes")
                say(change.text)
                codes.append(change.code)
    return 0 in codes, f"the two tries of the edit ended with {codes}"


if __name__ == "__main__":
    run(case)
