#!/usr/bin/env python3
"""A call returns its reply, or else the deploy is refused as one that means something else in partitions.

The connector has partitions by the writer's name. A service takes the requests and puts its own replies, which so go
to the partition of the service's name. The caller's name belongs to the other.
With --way stamped the replies pass a stamp too, which proves who gave them.
With --way apart they come through another connector."""

from harness.cluster import Cluster, Verdict, background, options, run
from harness.services import LANGUAGES, execute

BODY = """(ask, request, answer, reply, unclaimed) {
  stamp(ask, asked) fifo<100>(asked, request) mailbox<"value.client", "1h", 100>(answer, reply, unclaimed)
}"""
STAMPED = """(ask, request, answer, reply, unclaimed) {
  stamp(ask, asked) fifo<100>(asked, request) stamp(answer, signed) expect<"value.client == '1'">(signed, trusted)
  transformer<"value.value">(trusted, bare) mailbox<"value.client", "1h", 100>(bare, reply, unclaimed)
}"""
# Of two partitions, the name `crane-7` belongs to 1, and the name `1` to 0.
CALLERS = {
    "java": """
try (var cluster = Tidelock.connect(); var caller = cluster.caller("c/ask", "c/reply", "crane-7")) {
  System.out.println(caller.call(Payload.json("1"), Duration.ofSeconds(15)).text());
}""",
    "python": """
import tidelock
with tidelock.connect() as cluster, cluster.caller("c/ask", "c/reply", "crane-7") as caller:
    print(caller.call(1, 15).text())
""",
    "typescript": """
import { connect } from "tidelock";
const cluster = connect();
const caller = await cluster.caller("c/ask", "c/reply", "crane-7");
console.log((await caller.call(1, { timeoutMs: 15000 })).text());
await cluster.close();
""",
}


def call_across(language: str) -> Verdict:
    asking = "(ask, request) { stamp(ask, asked) fifo<100>(asked, request) }"
    replying = '(answer, reply, unclaimed) { mailbox<"value.client", "1h", 100>(answer, reply, unclaimed) }'
    with Cluster(1) as c:
        c.try_deploy("c", asking, "--partitions", 2).check()
        c.try_deploy("d", replying, "--partitions", 2).check()
        calling = background(lambda: execute(c, language, CALLERS[language].replace("c/reply", "d/reply")))
        request = c.take("c@1/request", "1", 1, timeoutMs=55_000).check().value
        c.put("d@0/answer", "1", 1, {"client": request["client"], "seq": request["seq"], "text": "pong"}).check()
        called = calling.result()
    return "pong" in called.out, f"the caller got: {called.out.strip() or 'no reply'}"


def case() -> Verdict:
    args = options(language=LANGUAGES, way=("plain", "stamped", "apart"))
    language, body = args.language, STAMPED if args.way == "stamped" else BODY
    if args.way == "apart":
        return call_across(language)
    with Cluster(1) as c:
        if (deployed := c.try_deploy("c", body, "--partitions", 2, parts="import reo.expect;")).code == 1:
            return True, deployed.last_line
        deployed.check()
        calling = background(lambda: execute(c, language, CALLERS[language]))
        request = c.take("c@1/request", "1", 1, timeoutMs=55_000).check().value
        c.put("c@0/answer", "1", 1, {"client": request["client"], "seq": request["seq"], "text": "pong"}).check()
        called = calling.result()
    return "pong" in called.out, f"the caller got: {called.out.strip() or 'no reply'}"


if __name__ == "__main__":
    run(case)
