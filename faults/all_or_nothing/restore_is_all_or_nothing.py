#!/usr/bin/env python3
"""A restore that a fault strikes midway serves nothing, and takes no deploy. It finishes by itself if a server
fails, and can be run again or abandoned if the command or all servers do. What it restored outlasts a power cut."""

from harness import backlogs
from harness.backup_load import complete
from harness.cluster import QUEUE, Cluster, Verdict, finish, options, require, run, until

OPTIONS = options(fault=("command", "abandon", "server", "all"), items=15_000, size=2000, servers=3, heap="1g")
ITEMS = range(OPTIONS.items)


def case() -> Verdict:
    with Cluster(heap="2g") as source:
        source.deploy("split", backlogs.QUEUE, "[{nodes: in, site: a}, {nodes: out, site: b}]")
        source.deploy("wide", backlogs.BROADCAST)
        for port in "split/in", "wide/in":
            backlogs.fill(source, port, ITEMS, OPTIONS.size)
        source.cli("backup", folder := source.root / "backups").check()
        source.kill_everything()
        with Cluster(OPTIONS.servers, heap=OPTIONS.heap) as target:
            restore = "restore", folder, *["--site", "b=a"] * (OPTIONS.servers == 1)
            if problem := interrupt(target, restore):
                return False, problem
            target.kill_everything()
            target.up().check()
            ports = "split/out", "wide/out", "wide/copy"
            wrong = [port for port in ports if not backlogs.holds(target, port, ITEMS, OPTIONS.size)]
    return not wrong, f"ports whose {len(ITEMS)} items differ: {wrong}"


def interrupt(target: Cluster, restore: tuple[object, ...]) -> str:
    """Restores through the fault, and says what went wrong."""

    def logged() -> float:
        return target.metric("log_bytes")

    command = target.start(*restore)
    require(until(lambda: logged() > 4 << 20, 60, 0.01), "the restore loaded nothing")
    if OPTIONS.fault == "server":
        target.fail("kill", target.index(target.call("status", {}).body["catalog"]["leader"]))
        require(command.poll() is None, "the restore was over before the fault")
        return "" if (result := finish(command)).code == 0 else result.text
    target.kill_commands()
    if OPTIONS.fault == "all":
        target.kill_everything()
        target.up().check()
    if (answer := complete(target, "take", {"port": "wide/out", "client": "early", "seq": 1})).status != 404:
        return f"a port of the unfinished restore answered {answer}"
    if "restore" not in (deploy := target.try_deploy("wide", QUEUE)).text or deploy.code != 1:
        return f"a deploy was not refused: {deploy.text}"
    if OPTIONS.fault == "abandon":
        target.cli("restore", "--abandon").check()
        target.deploy("wide", QUEUE)
        if target.drain("wide/out")[0]:
            return "an abandoned restore left items"
        target.cli("undeploy", "wide").check()
    return "" if (result := target.cli(*restore)).code == 0 else result.text


run(case)
