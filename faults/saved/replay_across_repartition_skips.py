#!/usr/bin/env python3
"""The manual's exactly-once writer (docs/routing.md) puts each record once, or is refused.

It stops after 30 of its 60 records, and those are taken. The connector goes from two partitions to three, or with
--way gets another key, its first partitions, or none. The writer then replays its input.
With --control the deploy changes nothing.
After a refusal, HTTP and the command must refuse that name too, and a new name must be able to replay."""

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run
from harness.services import execute

RECORDS = 60
TWO = "--partitions", "2", "--key", "n"
DIVISIONS: dict[str, tuple[tuple[str, ...], tuple[str, ...]]] = {
    "count": (TWO, ("--partitions", "3", "--key", "n")),
    "key": (TWO, ("--partitions", "2", "--key", "half")),
    "divide": ((), TWO),
    "unite": (TWO, ()),
}
WRITER = """
import sys, tidelock
with tidelock.connect() as cluster:
    writer = cluster.writer("q/in", "import")
    sent = {index: writer.partition(index).next_seq - 1 for index in writer.partition_indexes}
    for number in range(int(sys.argv[1])):
        record = tidelock.Payload.json('{"n": %d, "half": %d}' % (number, number // 30))
        if sent[index := writer.partition_of(record)] > 0:
            sent[index] -= 1
        else:
            assert isinstance(writer.put(record), tidelock.Completed)"""


def case() -> Verdict:
    args = options(way=tuple(DIVISIONS), control=False)
    before, after = DIVISIONS[args.way]
    with Cluster(1) as c:

        def take_all() -> list[str]:
            return c.cli("take", "q/out", "--follow", "--timeout", "2s").out.splitlines()

        c.try_deploy("q", QUEUE, *before).check()
        execute(c, "python", WRITER, RECORDS // 2).check()
        require(len(got := take_all()) == RECORDS // 2, got)
        if (change := c.try_deploy("q", QUEUE, "--yes", *(before if args.control else after))).code:
            return "import" in change.text, change.last_line
        if (replay := execute(c, "python", WRITER, RECORDS)).code:
            lines = '{"n": 0, "half": 0}\n'
            port = "q@0/in" if after else "q/in"
            http = [c.call("resume", {"port": port, "client": name, "replays": True}) for name in ("import", "other")]
            put = "put", "q/in", "--seq", 1, "--client"
            codes = [c.cli(*put, name, feed=lines).code for name in ("import", "new")]
            only_new = bool(codes[0]) and not codes[1] and len(take_all()) == 1
            only_new &= [answer.status for answer in http] == [412, 200]
            return "partition" in replay.last_line.lower() and only_new, f"{replay.last_line}; exits {codes}; {http}"
        got += take_all()
    lost, twice = RECORDS - len(set(got)), len(got) - len(set(got))
    return not lost and not twice, f"the replay succeeded: of {RECORDS} records, {lost} were lost and {twice} put twice"


if __name__ == "__main__":
    run(case)
