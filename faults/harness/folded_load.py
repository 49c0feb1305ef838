"""Connectors whose groups of ports fold, clients that record what they send and get, and checks of that history."""

import json
import random
import re
import socket
import subprocess
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from harness.cluster import Answer, Cluster, Json, now, say

IMPORTS = "".join(f"import reo.{e};\n" for e in "sync fifo filter transformer lossy prioritymerger xrouter".split())
CHECK = 'filter<"value.k < 3">'
DIVIDE = "transformer<\"{'id': value.id, 'q': 100 / value.d}\">"
JOINED = "{ sync(group[i], hub) | i : <1..2> }"
MERGED = "{ { sync(in[i][j], group[i]) | j : <1..2> } | i : <1..2> }"
POOLED = "{ { sync(pool[i], out[i][j]) | j : <1..2> } | i : <1..2> }"
INS, OUTS = "in[1..2][1..2]", "out[1..2][1..2]"
SHAPES = {
    "sifted": f"""({INS}, out) {{ {JOINED} sync(hub, out)
        {{ {{ {CHECK}(in[i][j], mid[i][j]) {DIVIDE}(mid[i][j], group[i]) | j : <1..2> }} | i : <1..2> }} }}""",
    "sprayed": """(in, out[1][1..9], out[2][1..2]) { sync(in, pool[1]) sync(in, pool[2])
        { sync(pool[1], out[1][j]) | j : <1..9> } { sync(pool[2], out[2][j]) | j : <1..2> } }""",
    "routed": f"""(in, {OUTS}) {{ xrouter(in, way[1..2]) sync(way[1], pool[1]) sync(way[2], group[2])
        sync(pool[1], out[1][1]) sync(pool[1], out[1][2]) xrouter(group[2], out[2][1..2]) }}""",
    "relayed": f"(in, {OUTS}) {{ sync(in, pool[1]) sync(pool[1], pool[2]) {POOLED} }}",
    "gathered": f"""({INS}, idle[1..30], out) {{ sync(group[2], group[1]) sync(group[1], out)
        {{ sync(idle[j], group[2]) | j : <1..30> }}
        {{ {{ {CHECK}(in[i][j], group[i]) | j : <1..2> }} | i : <1..2> }} }}""",
    "leaky": f"({INS}, out, tap) {{ {MERGED} {JOINED} sync(hub, out) lossy(hub, tap) }}",
    "ranked": f"({INS}, in, out) {{ {MERGED} {JOINED} prioritymerger(in, hub, out) }}",
    "crossed": f"({INS}, {OUTS}) {{ {MERGED} {JOINED} {POOLED} sync(hub, pool[1]) sync(hub, pool[2]) }}",
    "stored": f"""({INS}, {OUTS}) {{ {JOINED} fifo<20>(hub, far) sync(far, pool[1]) sync(far, pool[2]) {POOLED}
        {{ {{ {CHECK}(in[i][j], group[i]) | j : <1..2> }} | i : <1..2> }} }}""",
}
SETTLED = "completed", "refused"


def rules(sites: str) -> list[Json]:
    """The sites are those of the two groups, and of the hub."""
    names = "in[{}]*", "out[{}]*", "mid[{}]*", "group[{}]", "pool[{}]"
    groups = [{"nodes": n.format(i + 1), "site": sites[i]} for i in (0, 1) for n in names]
    return [*groups, {"nodes": "idle[*]", "site": sites[1]}, {"nodes": "*", "site": sites[2]}]


def placement(name: str, sites: str) -> list[Json]:
    def used(pattern: str) -> bool:
        stem, _, group = pattern.partition("[")
        return not group or any(f"{stem}[{index}" in SHAPES[name] for index in (group[:2], "i]", "j]", "1..2]"))

    return [rule for rule in rules(sites) if used(rule["nodes"])]


def deploy(c: Cluster, name: str) -> list[str]:
    source = c.file(f"{name}.treo", IMPORTS + name + SHAPES[name])
    placed = c.file(f"{name}.yaml", json.dumps(placement(name, "".join(random.sample("abc", 3)))))
    report = json.loads(c.cli("deploy", source, "--placement", placed, "--json").check().out)
    ports = [port["name"] for port in report["ports"]]
    return [f"{name}/{port}" for port in ports if not port.startswith(("dead-letter", "idle"))]


def item(name: str) -> Json:
    """A filter drops a quarter and fails on some, and so does the division."""
    value = {"id": name, "k": random.randrange(4), "d": random.randrange(12)}
    if random.random() < 0.05:
        del value["k"]
    return value


class Client:
    """One operation at a time over HTTP, with all kinds of timeouts. It hangs up on some, and repeats some."""

    def __init__(self, c: Cluster, port: str, name: str, says_done: bool) -> None:
        self.cluster, self.port, self.name, self._says_done = c, port, name, says_done
        self.op = "put" if "/in" in port else "take"
        self.lines: list[Json] = []
        self.seq = 1
        self._values: dict[int, Json] = {}

    def ask(self, seq: int, timeout_ms: int, hangs_up: bool = False) -> Answer:
        body: Json = {"port": self.port, "client": self.name, "seq": seq, "timeoutMs": timeout_ms}
        if self.op == "put":
            body["value"] = self._values.setdefault(seq, item(f"{self.port} {self.name} {seq}"))
        if self._says_done:
            body["done"] = max(0, seq - 20)
        line, via = {"op": self.op, **body, "sentNs": time.monotonic_ns()}, random.randrange(self.cluster.size)
        self.lines.append(line)
        if hangs_up:
            url, text = urlsplit(self.cluster.servers[via].http), json.dumps(body)
            with suppress(OSError), socket.create_connection((url.hostname, url.port or 0), 1) as link:
                head = f"POST /v1/{self.op} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {len(text)}"
                link.sendall(f"{head}\r\n\r\n{text}".encode())
                time.sleep(random.random() * 0.02)
            return Answer(0, {})
        answer = self.cluster.call(self.op, body, via, 10)
        line |= {"outcome": "unknown"} | answer.body | {"answeredNs": time.monotonic_ns(), "status": answer.status}
        return answer

    def insist(self, seq: int, timeout_ms: int) -> Answer:
        end = now() + 30
        while (answer := self.ask(seq, timeout_ms)).outcome not in SETTLED and now() < end:
            time.sleep(0.1)
        return answer

    def work(self, stop: threading.Event) -> None:
        while not stop.wait(random.random() * (0.06 if self.op == "put" else 0.01)):
            timeout_ms = random.choice([0, 2, 10, 50, 300, 1500, 4000])
            if self.ask(self.seq, timeout_ms, random.random() < 0.05).outcome not in SETTLED:
                time.sleep(0.03)
                continue
            if random.random() < 0.05:
                self.ask(max(1, self.seq - random.randrange(15)), 100)
            self.seq += 1

    def finish(self) -> None:
        """Settles the last operation. A reader goes on until nothing comes."""
        self.insist(self.seq, 200)
        while self.op == "take":
            self.seq += 1
            if not self.insist(self.seq, 2500).ok:
                return


def audit(name: str, lines: list[Json]) -> list[str]:
    """Counts the copies of each item, which `verify` cannot do behind a transformer without a search."""
    settled: dict[tuple[str, str, int], Json] = {}
    wrong = [f"error: {line}" for line in lines if line.get("status", 0) not in (0, 200, 409, 503)]
    for line in lines:
        if line.get("outcome") in SETTLED:
            first = settled.setdefault((line["port"], line["client"], line["seq"]), line)
            if any(first.get(key) != line.get(key) for key in ("outcome", "step", "value")):
                wrong.append(f"answers differ: {first} {line}")
    wrong += [f"never settled: {key}" for key in {(e["port"], e["client"], e["seq"]) for e in lines} - set(settled)]
    takes = defaultdict(list)
    for line in settled.values():
        if line["op"] == "take" and line["outcome"] == "completed":
            takes[line["value"]["id"]].append(line)
    outs = sorted({line["port"].partition("/")[2] for line in lines if line["op"] == "take"})
    ways = {"routed": [outs[:2], outs[2:3], outs[3:]], "leaky": [outs, outs[:1]]}.get(name, [outs])
    filtered = CHECK in SHAPES[name]
    for put in (line for line in settled.values() if line["op"] == "put"):
        value, completed = put["value"], put["outcome"] == "completed"
        dropped = filtered and value.get("k") == 3
        fails = filtered and "k" not in value or name == "sifted" and not dropped and value["d"] == 0
        got = takes.pop(value["id"], [])
        ports = sorted(take["port"].partition("/")[2] for take in got)
        if ports not in (ways if completed and not dropped else [[]]) or completed and fails:
            wrong.append(f"{put} reached {ports}")
        if name != "stored" and any(take["step"] != put.get("step") for take in got):
            wrong.append(f"steps differ: {put} {got}")
        if not completed and not fails and put["reason"] not in ("timeout", "cancelled"):
            wrong.append(f"a good put was blamed: {put}")
    say(name, dict(Counter(f"{e['op']} {e.get('reason', 'ok')[:9]}" for e in settled.values())), len(wrong), "wrong")
    return wrong + [f"invented: {key}" for key in takes]


def judge(c: Cluster, lines: list[Json], folder: Path) -> list[str]:
    folder.mkdir(parents=True, exist_ok=True)
    for name, body in SHAPES.items():
        (folder / f"{name}.treo").write_text(IMPORTS + name + body)
    deployed = [{"name": name, "connector": f"{name}.treo"} for name in SHAPES]
    (folder / "workload.yaml").write_text(json.dumps({"deploy": deployed, "load": [{"take": "sifted/out"}]}))
    (folder / "history.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    for server in c.servers:
        (folder / f"{server.id}.log").write_bytes(server.log.read_bytes())
        objects = subprocess.getoutput(f"jcmd {server.pid} GC.class_histogram")
        say(server.id, "has", re.findall(r"(\d+) +\d+ +dev.tidelock.engine.fold.(\w+Fold|Pool)\n", objects))
    wrong = [each for name in SHAPES for each in audit(name, [e for e in lines if e["port"].startswith(name + "/")])]
    wrong += ["a server died"] * c.dead()
    c.kill_everything()
    verified = c.cli("verify", "--drained", folder / "workload.yaml", folder / "history.jsonl", heap="3g")
    say("verify:", verified.code, verified.text[:3000])
    return wrong + ["verify did not pass"] * (verified.code != 0)
