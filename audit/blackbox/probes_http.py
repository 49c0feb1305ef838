"""Scripted checks of outcomes, `done`, values, errors and limits over HTTP."""

import asyncio
import json
from typing import Any

from .cases import treo
from .probing import QUEUE, SYNC, Probe
from .wire import now

MIB = 1 << 20


async def repeats(p: Probe) -> None:
    await p.deploy(QUEUE)
    first = await p.put(1, "a")
    for _ in range(6):
        p.answers("a repeat", await p.put(1, "a"), 200, **first.fields)
    p.answers("a kept seq with another value", await p.put(1, "b"), 422)
    p.answers("done past an unsent operation", await p.call("done", "in", "w", done=2), 422)
    p.answers("a put whose done covers itself", await p.put(2, "b", done=2), 422)
    p.answers("a held put", await p.put(3, "c", timeoutMs=200), 503, outcome="unknown")
    p.answers("a seq that a 422 did not use up", await p.put(2, "b"), 200)
    p.answers("the held put again", await p.put(3, "c"), 200)
    p.answers("done", await p.call("done", "in", "w", done=2), 200, done=2)
    p.answers("a lower done", await p.call("done", "in", "w", done=1), 200)
    p.answers("a put at done", await p.put(2, "b"), 410)
    resumed = await p.call("resume", "in", "w")
    p.answers("resume of a writer", resumed, 200, operation="put", nextSeq=4, done=2)
    p.expect("a writer's kept outcomes", [each["seq"] for each in resumed.fields["kept"]], [3])
    p.answers("resume of a new name", await p.call("resume", "out", "r"), 200, operation="take", nextSeq=1, done=0)
    for seq in range(4, 26):
        await p.put(seq, seq)
    for seq, value in enumerate(["a", "b", "c", *range(4, 26)], 1):
        p.answers("items in order", await p.take(seq), 200, value=value)
    for after, seqs in (0, range(1, 21)), (20, range(21, 26)):
        kept = (await p.call("resume", "out", "r", after=after)).fields.get("kept", [])
        p.expect("kept outcomes", [each["seq"] for each in kept], list(seqs))
    p.answers("a take with timeout 0 of nothing", await p.take(26, timeoutMs=0), 409, reason="timeout")
    p.answers("a put with timeout 0 and room", await p.put(26, "z", timeoutMs=0), 200)
    p.answers("a refused take stays refused", await p.take(26), 409, reason="timeout")
    await asyncio.sleep(1)
    p.answers("a take with timeout 0 of an item", await p.take(27, timeoutMs=0), 200, value="z")
    p.answers("undeploy when empty", await p.server.call("undeploy", {"name": p.name}), 200)
    await p.deploy(QUEUE, {"*": "c"})
    p.answers("done after a redeploy", await p.put(1, "a"), 410)
    p.answers("a kept take after a redeploy", await p.take(27), 200, value="z")
    p.answers("forget", await p.call("forget", "out", "r"), 200, forgotten=True)


async def waiting(p: Probe) -> None:
    await p.deploy(SYNC)
    start = now()
    put = asyncio.create_task(p.put(1, "a", timeoutMs=2000))
    await asyncio.sleep(1)
    p.answers("a waiting seq with another value", await p.put(1, "b"), 422)
    p.answers("done past a waiting operation", await p.call("done", "in", "w", done=1), 422)
    why = await p.server.call("why", {"port": f"{p.name}/in"})
    p.has("why", (why.fields.get("causes") or [{}])[0], "kind name server text")
    p.answers("a timeout", await put, 409, outcome="refused", reason="timeout")
    p.expect(f"a 2 s timeout took {now() - start:.2f} s", 2 <= now() - start < 3.5)
    await p.server.call("put", {"port": f"{p.name}/in", "client": "w", "seq": 2, "value": "b"}, patience_s=0.5)
    await asyncio.sleep(1)
    p.answers("a take after the writer hung up", await p.take(1, timeoutMs=500), 409)
    put_reply, take_reply = await asyncio.gather(p.put(2, "b"), p.take(2))
    p.answers("the repeat after hanging up", take_reply, 200, value="b", step=put_reply.fields.get("step"))
    take = asyncio.create_task(p.take(3))
    await asyncio.sleep(1)
    p.answers("timeout 0 with a remote reader waiting", await p.put(3, "c", timeoutMs=0), 200)
    await take
    take = asyncio.create_task(p.take(4))
    await asyncio.sleep(1)
    p.answers("resume while a take waits", await p.call("resume", "out", "r"), 200, nextSeq=4)
    p.answers("a put after resume ended the take", await p.put(4, "d", timeoutMs=1000), 409)
    take.cancel()


async def default_timeout(p: Probe) -> None:
    await p.deploy(SYNC)
    start = now()
    p.answers("no timeoutMs", await p.call("take", "out", "r", seq=1), 409, reason="timeout")
    p.expect(f"the default timeout took {now() - start:.1f} s", 30 <= now() - start < 32)


async def values(p: Probe) -> None:
    await p.deploy(QUEUE)
    texts = [b"null", b"1.0", b"1e400", b"-0", b"9" * 1000, b'{"a": 1,  "a":2}', b"[\n1 ]", b'"\\ud800\\u0000"',
             '"é⚓😀"'.encode(), b"[" * 1000 + b"]" * 1000, b'{"' + b"k" * 50_000 + b'":1}',
             b'"' + b"x" * (2 * MIB - 2) + b'"']
    for seq, text in enumerate(texts, 1):
        put = await p.put_text(1, text, client=f"w{seq}")
        p.answers(f"put {text[:20]!r} of {len(text)} bytes", put, 200)
        if put.status == 200:
            p.expect(f"{text[:20]!r} arrives byte for byte", b":" + text in (await p.take(1, client=f"r{seq}")).body)
    p.answers("opaque bytes", await p.call("put", "in", "w", seq=1, valueBase64="AP8="), 200)
    p.answers("opaque bytes arrive", await p.take(1), 200, valueBase64="AP8=")
    p.answers("a value over 2 MiB", await p.put_text(2, b'"' + b"x" * (2 * MIB - 1) + b'"'), 413)
    p.answers("a body over 3 MiB", await p.put_text(2, b'"' + b"x" * (3 * MIB) + b'"'), 413)
    for text in b"[" * 1001 + b"]" * 1001, b"9" * 1001, b'{"' + b"k" * 50_001 + b'":1}', b"NaN", b'"\xff"', b"{":
        p.answers(f"the value {text[:20]!r}", await p.put_text(1, text, client=f"bad{text[:3].hex()}"), 400)


async def bad_requests(p: Probe) -> None:
    await p.deploy(QUEUE)
    good: dict[str, Any] = {"port": f"{p.name}/in", "client": "w", "seq": 1, "value": 1, "timeoutMs": 3000}
    changes: list[tuple[str, Any, int]] = [
        ("port", f"{p.name}/none", 404), ("port", "none/in", 404), ("port", f"{p.name}/out", 400),
        ("port", "x/" + "y" * 511, 400), ("port", 7, 400), ("client", "", 400), ("client", "x" * 257, 400),
        ("client", "a\nb", 400), ("client", 7, 400), ("seq", 0, 400), ("seq", -1, 400), ("seq", 1.5, 400),
        ("seq", "1", 400), ("seq", 2**53, 400), ("seq", 65_537, 429), ("timeoutMs", -1, 400), ("done", -1, 400),
        ("timeout", 1, 400), ("valueBase64", "AA==", 400)]
    for key, value, status in changes:
        p.answers(f"{key}={value!r:.30}", await p.server.call("put", {**good, key: value}), status)
    for key in "port", "client", "seq", "value":
        p.answers(f"no {key}", await p.server.call("put", {k: v for k, v in good.items() if k != key}), 400)
    for body in b"", b"[]", b"null", json.dumps(good).encode() + b"x":
        p.answers(f"the body {body[-20:]!r}", await p.server.send("POST /v1/put", body), 400)
    p.answers("a take with a value", await p.take(1, value=1), 400)
    p.answers("a take at a put port", await p.take(1, port="in"), 400)
    p.answers("an unknown method", await p.server.call("none", {}), 404)
    p.answers("a large status request", await p.server.call("status", {"connector": "x" * 70_000}), 413)
    p.answers("another origin", await p.server.send("POST /v1/put", json.dumps(good).encode(),
                                                    header="Origin: http://other.example\r\n"), 403)
    p.answers("seq 65,536", await p.put(65_536, 1, client="far", timeoutMs=100), 503, outcome="unknown")
    for name in "x" * 256, "é" * 256, "😀" * 256, "a b/<c>":
        p.answers(f"a name of {len(name)} of {name[0]}", await p.put(1, 1, client=name), 200)
    p.answers("a very long timeout", await p.put(1, 1, client="patient", timeoutMs=2**53 - 1), 200)
    p.answers("errors left seq 1 unused", await p.put(1, "other"), 200)


async def many_kept(p: Probe) -> None:
    await p.deploy(treo("in, out", "lossy(in, out)"), {})
    seqs = iter(range(1, 16_385))

    async def put_all() -> set[int]:
        return {(await p.put(seq, seq)).status for seq in seqs}

    first = await p.put(1, 1)
    p.expect("16,384 kept puts", set().union(*await asyncio.gather(*(put_all() for _ in range(128)))), {200})
    p.answers("the oldest of them", await p.put(1, 1), 200, **first.fields)


async def administration(p: Probe) -> None:
    await p.deploy(QUEUE)
    await p.put(1, "a")
    await asyncio.sleep(1)
    status = (await p.server.send("GET /v1/status")).fields
    p.has("status", status, "servers underReplicated unavailable catalog shards connectors")
    mine = next(each for each in status["connectors"] if each["name"] == p.name)
    p.has("a connector's status", mine, "ports fragments buffers state")
    site_of = {each["id"]: each["site"] for each in status["servers"]}
    for fragment in mine["fragments"]:
        p.expect("sites of the copies", sorted(site_of[each] for each in fragment["copies"]), ["a", "b", "c"])
        for node in set(fragment["nodes"]) & {"in", "out"}:
            p.expect(f"the site of {node}", site_of[fragment["server"]], {"in": "a", "out": "b"}[node])
    p.expect("buffers", mine["buffers"],
             [{"name": "in->out", "fill": 1, "items": 1, "capacity": 1000, "fullness": 0.001}])
    for method, names in ("inspect", "buffers deadLetters ports unreachable"), ("describe", "connector nodes ends"):
        p.has(method, (await p.server.call(method, {"connector": p.name})).fields, names)
    for method in "inspect", "describe", "status", "trace":
        p.answers(f"{method} of nothing", await p.server.call(method, {"connector": "none"}), 404)
    p.answers("why of nothing", await p.server.call("why", {"port": f"{p.name}/none"}), 404)
    p.answers("drain of nothing", await p.server.call("drain", {"server": "none"}), 404)
    p.answers("undeploy with an item", await p.server.call("undeploy", {"name": p.name}), 409)
    p.answers("forced undeploy", await p.server.call("undeploy", {"name": p.name, "force": True}), 200, dropped=1)
    for _ in p.cluster.endpoints:
        p.answers("a put after undeploy", await p.put(2, "b"), 404)
    for path in "/", "/healthz", "/readyz", "/metrics":
        p.expect(f"GET {path}", (await p.server.send(f"GET {path}")).status, 200)
    metrics = (await p.server.send("GET /metrics")).body.decode()
    names = """steps_total negotiated_steps_total operations_total streams http_responses_total wait_seconds
        waiting_operations rounds_total short_prefixes_total aborted_rounds_total in_doubt_rounds buffer_items
        buffer_capacity leader_terms_total shard_leader redirects_total engine_failures_total lagging_copies
        shard_waiting log_bytes ready stream_pauses_total inbox_bytes turn_seconds_total commit_seconds_total
        heap_used_bytes"""
    p.expect("missing metrics", [name for name in names.split() if f"tidelock_{name}" not in metrics], [])


PROBES = [repeats, waiting, default_timeout, values, bad_requests, administration]
