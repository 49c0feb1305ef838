#!/usr/bin/env python3
"""`collect` releases a writer's kept outcomes, and `--erase` frees its name, also after the partitions have changed.

A writer puts with --seq, so its outcomes are kept. The queue then goes from two partitions to four. With --control
it does not."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="512m") as c:
        c.try_deploy("q", QUEUE, "--partitions", 2, "--key", "id").check()
        c.cli(
            "put", "q/in", "--client", "import", "--seq", 1, feed="".join(f'{{"id": {n}}}\n' for n in range(10))
        ).check()
        c.cli("take", "q/out", "--count", 10).check()
        if not control:
            c.try_deploy("q", QUEUE, "--partitions", 4, "--key", "id", "--yes").check()
        results = [c.cli("collect", "q/in", "--client", "import", *more) for more in [list[str](), ["--erase"]]]
    return all(each.code == 0 for each in results), f"collect: {[(each.code, each.last_line) for each in results]}"


if __name__ == "__main__":
    run(case)
