#!/usr/bin/env python3
"""A call returns its reply, or the caller says at once that it cannot, if `ask` and `reply` are of two connectors.

The first has partitions by the writer's name, and the second by a key, which puts the reply in either."""

from harness.cluster import Cluster, Verdict, background, options, run
from harness.services import LANGUAGES, execute

REQUESTS = "(ask, request) { stamp(ask, asked) fifo<100>(asked, request) }"
REPLIES = '(answer, reply, unclaimed) { mailbox<"value.client", "1h", 100>(answer, reply, unclaimed) }'
# Of two partitions, `crane-7` belongs to 1, and `1` to 0.
CALLERS = {
    "java": """
try (var cluster = Tidelock.connect(); var caller = cluster.caller("a/ask", "b/reply", "crane-7")) {
  System.out.println(caller.call(Payload.json("1"), Duration.ofSeconds(15)).text());
}""",
    "python": """
import tidelock
with tidelock.connect() as cluster, cluster.caller("a/ask", "b/reply", "crane-7") as caller:
    print(caller.call(1, 15).text())
""",
    "typescript": """
import { connect } from "tidelock";
const cluster = connect();
const caller = await cluster.caller("a/ask", "b/reply", "crane-7");
console.log((await caller.call(1, { timeoutMs: 15000 })).text());
await cluster.close();
""",
}


def case() -> Verdict:
    language = options(language=LANGUAGES).language
    with Cluster(1) as c:
        c.try_deploy("a", REQUESTS, "--partitions", 2).check()
        c.try_deploy("b", REPLIES, "--partitions", 2, "--key", "id").check()
        calling = background(lambda: execute(c, language, CALLERS[language]))
        seq = 1
        while not (taken := c.take("a@1/request", "service", seq, timeoutMs=1000)).ok:
            if calling.done():
                return "partition" in calling.result().err, f"the caller sent nothing: {calling.result().err[-300:]}"
            seq += 1
        reply = {"client": taken.value["client"], "seq": taken.value["seq"], "id": "1", "text": "pong"}
        c.put("b@0/answer", "service", 1, reply).check()
        called = calling.result()
    return "pong" in called.out, f"the caller got: {called.out.strip() or 'no reply'}"


if __name__ == "__main__":
    run(case)
