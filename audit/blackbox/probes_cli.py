"""Scripted checks of the command line's names, JSON fields and exit codes, and of cluster.json."""

import asyncio
import json
from pathlib import Path

from .cases import treo
from .probing import QUEUE, SYNC, Probe


async def cluster_file(p: Probe) -> None:
    servers = p.cluster.servers()
    p.expect("sites in turn", {name: each["site"] for name, each in servers.items()},
             {f"s{index}": site for index, site in enumerate("abcabc", 1)})
    for entry in servers.values():
        p.has("cluster.json", entry, "id site pid address http dataDir log")
        p.expect("dataDir is inside DIR", Path(entry["dataDir"]).is_relative_to(p.cluster.data))
        p.expect("the log exists", Path(entry["log"]).is_file())
    await p.cluster.up()
    p.expect("a second up changes nothing", p.cluster.servers(), servers)
    for arguments in ("--check",), ("--cluster", servers["s6"]["address"]):
        p.has("status", (await p.exits(0, "status", "--json", *arguments)).fields,
              "servers underReplicated unavailable connectors")
    await p.exits(0, "fault", "heal", "--json", "--dir", str(p.cluster.data))
    await p.exits(2, "fault", "partition", "s1", "none", "--dir", str(p.cluster.data))
    await p.exits(2, "none")
    await p.exits(2, "status", "--none", "--json")
    unused = f"127.0.0.1:{p.cluster.port + 40}"
    for command in ("status",), ("put", "queue/in", "1"), ("take", "queue/out"):
        await p.exits(3, *command, "--json", "--cluster", unused, "--connect-timeout", "1s")
    await p.exits(0, "status", "--cluster", f"{unused},{servers['s2']['address']}")


async def checking(p: Probe) -> None:
    path = p.cluster.write("main.check.treo", SYNC)
    fields = (await p.exits(0, "check", path, "--json")).fields
    p.has("check", fields, "ports channels regions fragments deadlocks neverFire verdict")
    p.expect("ports", fields.get("ports"), [{"name": "in", "operation": "put"}, {"name": "out", "operation": "take"}])
    rules = p.cluster.write("check.yaml", "- {nodes: in, site: a}\n- {nodes: out, site: b}\n")
    p.expect("fragments", (await p.exits(0, "check", path, "--placement", rules, "--json")).fields.get("fragments"), 2)
    stuck = p.cluster.write("main.stuck.treo", treo("a, b", "sync(a, b) sync(a, b)"))
    p.expect("verdict", (await p.exits(1, "check", stuck, "--json")).fields.get("verdict"), "proven")
    await p.exits(1, "deploy", stuck, "--json")
    await p.exits(2, "check", p.cluster.write("main.bad.treo", "main(a, b) { sync(a"), "--json")
    await p.exits(2, "check", "none.treo", "--json")
    await p.exits(2, "check", path, "--param", "none=1")
    for rule in "{nodes: none, site: a}", "{nodes: in, site: none}", "{nodes: in, none: a}":
        await p.exits(2, "deploy", path, "--placement", p.cluster.write("bad.yaml", f"- {rule}\n"), "--json")
    await p.exits(2, "deploy", path, "--name", "bad name")
    p.expect("a picture", "<svg" in (await p.exits(0, "graph", path)).out)
    await p.exits(0, "graph", path, "--json")


async def deploying(p: Probe) -> None:
    deploy = ("deploy", p.cluster.write("main.change.treo", QUEUE), "--name", p.name, "--json")
    await p.exits(0, *deploy)
    await p.exits(0, "put", f"{p.name}/in", stdin="1\n2\n3\n")
    p.expect("the same deploy twice", (await p.exits(0, *deploy)).fields.get("changed"), False)
    p.cluster.write("main.change.treo", treo("in, out", "fifo<2>(in, out)"))
    await p.exits(1, *deploy, "--yes")
    p.cluster.write("main.change.treo", treo("in, out", "fifo<3>(in, out)"))
    await p.exits(1, *deploy)
    await p.exits(0, *deploy, "--yes")
    await p.exits(1, "put", f"{p.name}/in", "4", "--timeout", "200ms", "--json")
    await p.exits(1, "undeploy", p.name, "--json")
    p.expect("items outlive a change", (await p.exits(0, "take", f"{p.name}/out", "--count", "3")).out, "1\n2\n3\n")
    await p.exits(0, "undeploy", p.name, "--json")


async def operating(p: Probe) -> None:
    await p.deploy(QUEUE)
    put, take = ("put", f"{p.name}/in"), ("take", f"{p.name}/out")
    named = ("--client", "w", "--seq", "1", "--json")
    first = (await p.exits(0, *put, '{"a": "é"}', *named)).fields
    p.expect("a repeat", (await p.exits(0, *put, '{"a": "é"}', *named)).fields, first)
    p.answers("the same put over HTTP", await p.put(1, {"a": "e"}), 422)
    await p.exits(2, *put, "2", *named)
    await p.exits(3, *put, "2", "--client", "w", "--seq", "5", "--timeout", "200ms", "--json")
    p.expect("the item", (await p.exits(0, *take, "--json")).fields.get("value"), {"a": "é"})
    await p.exits(1, *take, "--timeout", "200ms", "--json")
    await p.exits(2, *put, "{", "--json")
    await p.exits(2, "put", f"{p.name}/out", "1", "--json")
    await p.exits(2, "put", f"{p.name}/none", "1", "--json")
    await p.exits(2, *take, "--timeout", "5")
    await p.exits(0, *put, "-1")
    p.answers("a negative number", await p.take(1, client="gone"), 200, value=-1)
    p.expect("collect", (await p.exits(0, "collect", take[1], "--client", "gone")).out, "-1\n")
    for _ in range(2):
        await p.exits(0, *put, "--client", "lines", "--seq", "1", stdin="1\n2\n3\n")
    p.expect("no line twice", (await p.exits(0, *take, "--follow", "--timeout", "1s")).out, "1\n2\n3\n")
    await asyncio.gather(p.exits(0, "why", take[1], "--json"), p.exits(2, "why", "none/in", "--json"))
    p.expect("nameless clients leave nothing",
             "cli-" not in json.dumps((await p.exits(0, "inspect", p.name, "--json")).fields))


PROBES = [cluster_file, checking, deploying, operating]
