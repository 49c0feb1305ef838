#!/usr/bin/env python3
"""`inspect --key` finds a key's jobs at both ends and in the middle of a backlog that takes long to search."""

import json

from harness.cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    jobs = options(jobs=3_000_000).jobs
    wanted = [0, jobs // 2, jobs - 1]
    with Cluster(1) as c:
        c.deploy("j", '(in, w, r, out, bad) { jobs<"string(value.k)", "1h", 3, 100000000>(in, w, r, out, bad) }')
        lines = (f'{{"k":{-1 if n in wanted else n},"n":{n}}}\n' for n in range(jobs))
        c.cli("put", "j/in", feed=c.file("feed.jsonl", "".join(lines))).check()
        result = c.cli("inspect", "j", "--key", '"-1"', "--json").check()
        found = [item["value"] for item in json.loads(result.out)["buffers"][0]["items"]]
    return [each["job"]["n"] for each in found] == wanted, f"found {found}"


if __name__ == "__main__":
    run(case)
