#!/usr/bin/env python3
"""Only `--forget` erases kept outcomes, and `recover` names the connectors that may have lost something.

A queue has a kept put and a kept take, and is undeployed. Then the backup of another connector is restored, or with
--way recover all copies of the queue's shard are lost and recovered. Unless that command is refused or names the queue,
or the queue's next deploy is refused, the take's repeat must get its item. With --control neither happens.
"""

import shutil

from harness.cluster import QUEUE, Cluster, Result, Verdict, options, require, run, say, until


def lose_shard(c: Cluster, shard: int) -> Result:
    c.kill_everything()
    for server in c.servers:
        shutil.rmtree(server.data / f"groups/shard-{shard}")
    c.start_up()
    require(until(lambda: "run `recover`" in c.cli("status").text, 60), "the shard did not stop")
    c.reload()
    return c.cli("recover", "--all", "--yes")


def case() -> Verdict:
    args = options(way=("restore", "recover"), control=False)
    with Cluster(heap="512m") as c:
        c.deploy("other", QUEUE, c.site_of(0))
        c.cli("backup", c.root / "backup").check()
        c.cli("undeploy", "other").check()
        c.deploy("payments", QUEUE, c.site_of(1))
        shard = c.fragment("payments")["shard"]
        first = c.put("payments/in", "shop", 1, "pay 100").check()
        c.take("payments/out", "bank", 1).check()
        c.cli("undeploy", "payments").check()
        if not args.control:
            result = c.cli("restore", c.root / "backup") if args.way == "restore" else lose_shard(c, shard)
            say(f"{args.way}: exit {result.code}: {result.text}")
            if result.code == 1 or "payments" in result.check().text:
                return True, "the operator was told"
        if c.try_deploy("payments", QUEUE).code == 1:
            return True, "the deploy was refused"
        c.call("status", {})  # Its connection may have ended.
        take = c.take("payments/out", "bank", 1, timeoutMs=1000)
        put = c.put("payments/in", "shop", 1, "pay 100")
    return take.ok and put.body == first.body, f"the take's repeat got {take}; the put got {first}, and then {put}"


if __name__ == "__main__":
    run(case)
