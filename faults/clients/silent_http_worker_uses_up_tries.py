#!/usr/bin/env python3
"""A silent worker whose takes say `confirm` costs a job one try (docs/clients.md, Workers), also over HTTP, and if the
job is reshaped.

A worker has three takes waiting and falls silent. The one job then must wait for another worker, as its second attempt.
With `--way far`, `work` is on another shard than the buffer, and with `--way buffer` a fifo lies between them too.
With `--way later`, the worker sends one take at a time, and falls silent after its second.
With `--way saved`, a lossy leads to `work` too, so takes are saved there.
With `--plain` the takes do not confirm, so the worker may have crashed three times, and the job must fail."""

import time

from harness.cluster import Cluster, Verdict, options, run
from harness.open_requests import Sent

BODY = """(in, work, result, out, failed) {
  jobs<"", "500ms", 3, 10>(in, leased, result, out, failed) transformer<"[value.attempt]">(leased, work)
}"""
BODIES = {
    "saved": BODY.replace("(in, work,", "(in, news, work,").replace("\n}", " lossy(news, work)\n}"),
    "buffer": BODY.replace("(leased, work)", "(leased, held) fifo1(held, work)"),
}
FAR = '[{nodes: "work", site: b}, {nodes: "*", site: a}]'


def case() -> Verdict:
    args = options(way=("ahead", "far", "buffer", "later", "saved"), plain=False)
    with Cluster(heap="512m") as c:
        c.deploy("j", BODIES.get(args.way, BODY), FAR if args.way in ("far", "buffer") else "")

        def take(seq: int) -> Sent:
            return Sent(c, seq - 1, "take", "j/work", "silent", seq=seq, timeoutMs=60_000, confirm=not args.plain)

        takes = [take(seq) for seq in ([1] if args.way == "later" else [1, 2, 3])]
        time.sleep(1)
        c.put("j/in", "w", 1, 1).check()
        takes[0].answer().check()
        if args.way == "later":
            takes.append(take(2))
        time.sleep(4)
        failed = c.drain("j/failed")[0]
        if args.plain:
            return len(failed) == 1, f"the jobs that failed: {failed}"
        given = c.take("j/work", "next", 1, timeoutMs=2000)
    attempt = given.value[0] if given.ok else None
    return attempt == 2 and not failed, f"the next worker got attempt {attempt}"


if __name__ == "__main__":
    run(case)
