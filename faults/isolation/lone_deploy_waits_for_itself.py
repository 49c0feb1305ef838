#!/usr/bin/env python3
"""On an idle cluster a deploy is done, or refused with its limit. It is not unavailable for ever (exit 3).

The connector is a chain of `--channels` syncs, within each limit of docs/limits.md. With `--again` it has a fifth
fewer, is deployed, and the same deploy must then succeed once more. `--control` has half as many.
`--old` is another release's launcher.
"""

from pathlib import Path

from harness import cluster as library
from harness.cluster import Cluster, Verdict, now, options, run, say


def case() -> Verdict:
    args = options(control=False, again=False, channels=80_000, heap="256m", old="")
    if args.old:
        library.TIDELOCK = Path(args.old).absolute()
    last = args.channels * (5 if args.control else 8 if args.again else 10) // 10
    chain = f"(in, out) {{ sync(in, x[0]) for i = 1..{last} sync(x[i-1], x[i]) sync(x[{last}], out) }}"
    with Cluster(heap=args.heap) as c:
        if args.again:
            c.deploy("chain", chain)
        began = now()
        result = c.try_deploy("chain", chain)
        lines = [line for line in result.text.splitlines() if not line.startswith("Deploying")]
        say(f"after {now() - began:.0f} s:", *lines[:1])
        dead = c.dead()
    right = result.code == 0 or (result.code == 1 and not args.again)
    return right and not dead, f"the deploy exits with {result.code}, and {dead} servers died"


if __name__ == "__main__":
    run(case)
