#!/usr/bin/env python3
"""A call gets its reply in partitions, or else `deploy` refuses the connector.

Requests are stamped, and a service puts stamped replies to a port that leads to the caller's mailbox. Without
--key, `deploy` must refuse that. Here the requests' port also has a way to the mailbox: with `--way checked` an
invalid request is answered at once, and with `--way named` requests wait in a mailbox of their own, for the service
that they name. Eight callers make one call each. With --control the connector has no partitions."""

from harness import services
from harness.cluster import Cluster, Verdict, options, run

REPLIES = """
  stamp(answer, answered)
  transformer<"{'to': value.value.to, 'seq': value.value.seq, 'by': value.client}">(answered, replies)
  mailbox<"value.to", "1d", 1000>(replies, reply, unclaimed)
}"""
WAYS = {
    "checked": """(ask, requests, answer, reply, unclaimed) {
  stamp(ask, asked)
  filter<"has(value.value.service)">(asked, valid)
  fifo<1000>(valid, requests)
  filter<"!has(value.value.service)">(asked, invalid)
  transformer<"{'to': value.client, 'seq': value.seq, 'error': 'no service'}">(invalid, replies)""",
    "named": """(ask, requests, answer, reply, unclaimed) {
  stamp(ask, asked)
  mailbox<"value.value.service", "1d", 1000>(asked, requests, unclaimed)""",
}
PROGRAM = """
import threading, tidelock
cluster = tidelock.connect()
requests, answers = cluster.reader("rpc/requests", "scale"), cluster.writer("rpc/answer", "scale")
def serve():
    for taken in requests:
        request = taken.item.parse()
        answers.put({"to": request["client"], "seq": request["seq"]})
        requests.acknowledge(taken)
threading.Thread(target=serve, daemon=True).start()
for number in range(8):
    try:
        cluster.caller("rpc/ask", "rpc/reply", f"firm-{number}").call({"service": "scale"}, timeout=3)
        print("answered")
    except tidelock.NoReplyError:
        print("no reply")
"""


def case() -> Verdict:
    args = options(control=False, way=tuple(WAYS))
    with Cluster(1, heap="512m") as c:
        deployed = c.try_deploy("rpc", WAYS[args.way] + REPLIES, *[] if args.control else ["--partitions", 4])
        if "could miss their caller" in deployed.text:
            return True, "the deploy was refused"
        deployed.check()
        answered = services.execute(c, "python", PROGRAM).check().out.count("answered")
        lying = c.cli("inspect", "rpc").out.count('"by"')
    return (
        answered == 8,
        f"the deploy was accepted, and {answered} of 8 calls got their replies; {lying} lie in the mailbox",
    )


if __name__ == "__main__":
    run(case)
