#!/usr/bin/env python3
"""A retry that can get to workers that confirm counts only on evidence (docs/language.md, Confirmed retries).

Such a worker takes a job's first attempt, never answers, and stays away for more leases than the job has tries.
With `--way lossy`, a lossy drops the retry and a copy lies in an unread fifo. The next take must get attempt 2.
With `--way buffer`, the retry waits in a fifo before a transformer. Its ticket must still end the job.
With `--way filter`, a filter bars every retry from the worker, beside the unread copy. The job must fail.
With `--far`, the workers' port is on another shard than the jobs."""

import time

from harness.cluster import Cluster, Verdict, options, run
from harness.open_requests import Sent

BODY = """(in, work, audit, result, out, failed) {
  jobs<"", "1s", 3, 100>(in, w, result, out, failed) WAY
}"""
WAYS = {
    "lossy": "sync(w, y) lossy(y, work) fifo<1000>(w, audit)",
    "buffer": 'fifo<9>(w, y) transformer<"value">(y, work) filter<"false">(w, audit)',
    "filter": 'sync(w, y) filter<"value.attempt == 1">(y, work) fifo<1000>(w, audit)',
}
FAR = '[{nodes: "work", site: b}, {nodes: "y", site: b}, {nodes: "*", site: a}]'


def case() -> Verdict:
    args = options(way=("lossy", "buffer", "filter"), far=False)
    with Cluster(heap="512m") as c:
        c.deploy("j", BODY.replace("WAY", WAYS[args.way]), FAR if args.far else "")
        first = Sent(c, 0, "take", "j/work", "silent", seq=1, timeoutMs=60_000, confirm=True)
        time.sleep(1)
        c.put("j/in", "shop", 1, 7).check()
        first.answer().check()
        time.sleep(5)
        failed = c.drain("j/failed")[0]
        if args.way == "filter" or failed:
            return args.way == "filter" and len(failed) == 1, f"the jobs that failed: {failed}"
        retry = c.take("j/work", "next", 1, timeoutMs=5000, confirm=True)
        if not retry.ok:
            return False, "the job neither came back nor failed"
        c.put("j/result", "next", 1, {"ticket": retry.value["ticket"], "value": "done"}).check()
        out = c.drain("j/out")[0]
    attempt = retry.value["attempt"]
    return attempt == 2 and out == [{"job": 7, "value": "done"}], f"attempt {attempt} came back, and {out} left"


if __name__ == "__main__":
    run(case)
