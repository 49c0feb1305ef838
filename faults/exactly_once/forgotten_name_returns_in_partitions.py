#!/usr/bin/env python3
"""After `undeploy --forget`, a deploy under that name needs `--reuse`, however the name was or is divided.

docs/operations.md: "`--forget` erases those too ... Old requests could then fire again, so a deploy under that name
needs `--reuse`." docs/partitions.md: "every command and promise applies to each".

An import puts three lines with `--client --seq 1`, which are delivered. The name is forgotten, and deployed without
--reuse.
--way join: it had two partitions, and gets none.
--way divide: it had none, and gets two.
--control deploys it as it was. The deploy must be refused, so that the import's repeat cannot deliver its lines
again."""

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, say

LINES = "".join(f'{{"id": {n}}}\n' for n in range(3))
DIVIDED = "--partitions", 2, "--key", "id"


def case() -> Verdict:
    chosen = options(way=("join", "divide"), control=False)
    before, after = (DIVIDED, ()) if chosen.way == "join" else ((), DIVIDED)
    with Cluster(3, "384m") as c:

        def deliver() -> list[str]:
            say("put:", c.cli("put", "q/in", "--client", "import", "--seq", 1, feed=LINES).last_line)
            return c.cli("take", "q/out", "--follow", "--timeout", "2s").out.splitlines()

        c.try_deploy("q", QUEUE, *before).check()
        require(len(deliver()) == 3, "the lines were not delivered")
        c.cli("undeploy", "q", "--forget").check()
        result = c.try_deploy("q", QUEUE, *(before if chosen.control else after))
        if result.code != 0:
            return result.code == 1, f"the deploy exits with {result.code}: {result.last_line}"
        return False, f"the deploy needed no --reuse, and the import's repeat delivered {len(deliver())} lines again"


if __name__ == "__main__":
    run(case)
