"""A plain `undeploy` drops no acknowledged item, also if an earlier release removed the port that put it.

A buffer gets a token and five items. Release 0.2.0, whose bin/tidelock is `--old`, removes the put port. After the
upgrade, `undeploy` must be refused.
"""

from harness.cluster import Verdict, options, run
from harness.upgrading import Upgrading

PARTS = "import reo.fifofull;"
BODY = '(in, out) { fifofull<0>(s, t) filter<"true">(t, x) sync(in, x) fifo<9>(x, out) }'


def case() -> Verdict:
    with Upgrading(options(old="").old) as cluster:
        cluster.start_all()
        cluster.deploy("q", BODY, parts=PARTS)
        for seq in range(1, 6):
            cluster.put("q/in", "writer", seq, seq).check()
        cluster.try_deploy("q", BODY.replace("(in, out)", "(out)"), "--yes", "--force", parts=PARTS).check()
        cluster.crash_and_upgrade()
        cluster.start_all()
        answer = cluster.call("undeploy", {"name": "q"})
        items, _ = cluster.drain("q/out", patience=3)
    return items == list(range(6)), f"undeploy got {answer}, and left {items}"


run(case)
