#!/usr/bin/env python3
"""`take --timeout 1s` at an empty port ends, also behind a partitioned `lossy`, where decision 12 advises a name.

The command runs up to 10 times, with --client or with --follow, and has 30 s each time. With --control the
connector is a `sync`."""

from harness.cluster import Cluster, Verdict, options, require, run, say, until

RUNS = 10


def case() -> Verdict:
    args = options(way=("named", "follow"), control=False)
    with Cluster(1, "300m") as c:
        body = "(in, out) { %s(in, out) }" % ("sync" if args.control else "lossy")
        c.try_deploy("c", body, "--partitions", 4, "--key", "id").check()
        for turn in range(1, RUNS + 1):
            words = ["take", "c/out", "--timeout", "1s", *(["--client", "a"] if args.way == "named" else ["--follow"])]
            take = c.start(*words)
            if not until(lambda: take.poll() is not None, 30):
                say(c.cli("why", "c/out").text)
                take.kill()
                return False, f"run {turn} with a timeout of 1 s still waits after 30 s"
            require(take.returncode in (0, 1), f"it ended with {take.returncode}")
    return True, f"all {RUNS} runs ended"


if __name__ == "__main__":
    run(case)
