#!/usr/bin/env python3
"""After `undeploy --forget`, a name "can be deployed again only with --reuse" (`undeploy --help`), since its old
requests could fire again. A restored cluster keeps that guard, as it keeps `done` marks (docs/operations.md, Backups).

`--control` deploys in the first cluster, without a restore.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, run


def judge(cluster: Cluster) -> Verdict:
    deploy = cluster.try_deploy("pay", QUEUE)
    repeat = cluster.put("pay/in", "writer", 1, "once")
    return (
        deploy.code == 1 and not repeat.ok,
        f"a deploy without --reuse exited with {deploy.code}; the old put: {repeat}",
    )


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1) as source:
        source.deploy("pay", QUEUE)
        source.put("pay/in", "writer", 1, "once").check()
        source.take("pay/out", "reader", 1).check()
        source.call("done", {"port": "pay/out", "client": "reader", "done": 1}).check()
        source.cli("undeploy", "pay", "--forget").check()
        if control:
            return judge(source)
        source.cli("backup", folder := source.root / "backups").check()
        source.kill_everything()
        with Cluster(1) as target:
            target.cli("restore", folder).check()
            return judge(target)


run(case)
