#!/usr/bin/env python3
"""One silent worker costs a job one try (docs/clients.md, Workers), also over HTTP, and if the job is reshaped.

A worker has three takes waiting and falls silent. The one job then must wait for another worker, as its second attempt.
With `--way far`, `work` is on another shard than the buffer.
With `--way later`, the worker sends one take at a time, and falls silent after its second.
With `--way saved`, a lossy leads to `work` too, so takes are saved there."""

import time

from harness.cluster import Cluster, Verdict, options, run
from harness.open_requests import Sent

BODY = """(in, work, result, out, failed) {
  jobs<"", "500ms", 3, 10>(in, leased, result, out, failed) transformer<"[value.attempt]">(leased, work)
}"""
SAVED = BODY.replace("(in, work,", "(in, news, work,").replace("\n}", " lossy(news, work)\n}")
FAR = '[{nodes: "work", site: b}, {nodes: "*", site: a}]'


def case() -> Verdict:
    way = options(way=("ahead", "far", "later", "saved")).way
    with Cluster(heap="512m") as c:
        c.deploy("j", SAVED if way == "saved" else BODY, FAR if way == "far" else "")

        def take(seq: int) -> Sent:
            return Sent(c, seq - 1, "take", "j/work", "silent", seq=seq, timeoutMs=60_000)

        takes = [take(seq) for seq in ([1] if way == "later" else [1, 2, 3])]
        time.sleep(1)
        c.put("j/in", "w", 1, 1).check()
        takes[0].answer().check()
        if way == "later":
            takes.append(take(2))
        time.sleep(4)
        attempts = c.drain("j/work")[0][:1]
    return attempts == [[2]], f"the next worker got attempt {attempts}"


if __name__ == "__main__":
    run(case)
