#!/usr/bin/env python3
"""A log keeps each item until every subscriber has taken it, and its offsets never restart.

A subscriber has taken all three items of a log in two partitions, and they have expired. The connector then gets three
partitions. Unless that is refused, the subscriber must get what is put next, though it comes after the log's time, and
still through its filter."""

import time

from harness.cluster import Cluster, Verdict, require, run

BODY = '(in, out) { log<"300ms", 100>(in, out) }'
KEY = ""  # It is always in partition 0.


def case() -> Verdict:
    with Cluster(1) as c:

        def put_three(client: str) -> None:
            for number in range(3):
                c.put("q@0/in", client, number + 1, {"k": KEY, "n": number}).check()

        def take_two() -> list[int]:
            seq = c.call("resume", {"port": "q@0/out", "client": "billing"}).check().body["nextSeq"]
            answers = [c.take("q@0/out", "billing", seq + more, timeoutMs=200) for more in range(3)]
            c.call("done", {"port": "q@0/out", "client": "billing", "done": seq + 2}).check()
            return [answer.value["offset"] for answer in answers if answer.ok]

        c.try_deploy("q", BODY, "--partitions", 2, "--key", "k").check()
        c.cli("seek", "q/out", "--client", "billing", "--to", "oldest", "--where", "value.n != 1").check()
        put_three("first")
        require(take_two() == [0, 2], "the subscriber did not get its first items")
        time.sleep(2)
        if (change := c.try_deploy("q", BODY, "--yes", "--partitions", 3, "--key", "k")).code:
            return "billing" in change.text or "subscriber" in change.text, change.last_line
        put_three("second")
        time.sleep(2)
        offsets = take_two()
    return offsets == [3, 5], f"after the change the subscriber got the offsets {offsets}, and was owed [3, 5]"


if __name__ == "__main__":
    run(case)
