#!/usr/bin/env python3
"""Pushes what grows with clients' and operators' input to its limit, on small heaps. Anything may wait or be refused.
No server dies, also not after a crash of all. Then the load can be undeployed, and neighbours' items can be taken.

`--load` names loads, with commas between them, that run together. `--load none` leaves the trigger out.
Those that `--late` names start 10 s after the others, which they would otherwise keep from getting in.
"""

import resource
import socket
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from functools import partial
from json import dumps
from re import sub

import grpc  # type: ignore[import]

from harness.cluster import Cluster, Json, Verdict, background, now, options, require, run, say, until
from harness.port_stream import Stream, connect, field, puts, takes

CANCEL = field(5, 1)
FORGET = field(6, 1)
MOST = 65_536


def all_at_once(calls: Iterable[Callable[[], object]]) -> Counter[object]:
    return Counter(future.result() for future in [background(call) for call in calls])


def row(count: int, primitive: Callable[[int], Json]) -> Json:
    """A compiled connector of so many channels, each between its own two ports."""
    names = [f"{side}[{index}]" for index in range(count) for side in ("in", "out")]
    return {
        "nodes": names,
        "ports": [{"name": name, "node": n, "operation": ("PUT", "TAKE")[n % 2]} for n, name in enumerate(names)],
        "channels": [
            {"primitive": primitive(n), "inputs": [2 * n], "outputs": [2 * n + 1], "origin": ""} for n in range(count)
        ],
    }


def fifo(*initial: str) -> Json:
    return {"is": "Fifo", "capacity": 1000, "initial": initial}


def admin(c: Cluster, method: str, body: Json, via: int = 0, version: str = "") -> str:
    """Calls over gRPC, as the commands do, and gives the status."""
    with connect(c.servers[via].address) as channel:
        try:
            request = field(1, method) + field(2, dumps(body, separators=(",", ":"))) + field(4, version)
            channel.unary_unary("/tidelock.v1.Admin/Call")(request, timeout=120)
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.ABORTED:
                return admin(c, method, body, via, dict(error.trailing_metadata())["tidelock-if-version"])
            return f"{error.code().name} {sub('[0-9]+', 'N', error.details())[:130]}"
    return "OK"


def deploy(c: Cluster, name: str, connector: Json, via: int = 0, **more: object) -> str:
    return admin(c, "deploy", {"name": name, "connector": connector, **more}, via)


def undeploy(c: Cluster, name: str) -> bool:
    return admin(c, "undeploy", {"name": name, "force": True}) == "OK" or c.dead() > 0


def at_first_site(c: Cluster) -> list[Json]:
    return [{"nodes": "*", "site": c.servers[0].site}]


def streams(c: Cluster, connector: str, ports: Iterable[str]) -> list[Stream]:
    channel = connect(c.servers[c.leader(connector)].address)
    opened = [Stream(channel, f"{connector}/{port}", f"client{n}") for n, port in enumerate(ports)]
    for stream in opened:
        stream.opened.wait(5)
    return opened


def heard(opened: list[Stream], seconds: float) -> object:
    time.sleep(seconds)
    for stream in opened:
        stream.close()
    return dict(sum((stream.outcomes for stream in opened), Counter()))


def dense_json(c: Cluster) -> object:
    """Deploys whose JSON takes many times its size once it is read."""
    return [deploy(c, "dense", {"nodes": ["a"] * 1_000_000 * millions}) for millions in (15, 6, 2)]


def many_nodes(c: Cluster) -> object:
    nodes = [[f"n{n}" for n in range(count)] for count in (1_000_000, 300_000, 100_000)]
    return [deploy(c, f"nodes{len(each)}", row(0, lambda _: {}) | {"nodes": each}, force=True) for each in nodes]


def deploys_at_once(c: Cluster) -> object:
    return all_at_once(partial(deploy, c, f"wide{n}", row(15_000 + n, lambda _: fifo()), n % 3) for n in range(18))


def expressions(c: Cluster) -> object:
    def sieve(number: int, index: int) -> Json:
        return {"is": "Filter", "expression": "'a'.matches('a{490}')||" * 170 + f"value=={100 * number + index}"}

    rows = (row(10, partial(sieve, n)) for n in range(9))
    rules = at_first_site(c)
    return Counter(deploy(c, f"sieve{n}", each, placement=rules, force=True) for n, each in enumerate(rows))


def initial_items(c: Cluster) -> object:
    full = row(6, lambda n: fifo(f'"{n}{"x" * 1_000_000}"'))
    return Counter(deploy(c, f"full{n}", full, force=True) for n in range(40))


def questions(c: Cluster) -> object:
    deploy(c, "asked", row(3000, lambda _: fifo()))
    methods = ["describe", "inspect", "status"] * 100
    return all_at_once(partial(admin, c, method, {"connector": "asked"}) for method in methods)


def cancels(c: Cluster) -> object:
    c.deploy("idle", "(in, out) { fifo1(in, out) }", c.site_of(0))
    readers = streams(c, "idle", ["out"] * 80)
    for request in takes(1, MOST), CANCEL:
        for reader in readers:
            reader.send(request)
        time.sleep(4)
    return heard(readers, 15)


def rejections(c: Cluster) -> object:
    c.deploy("timed", "(in, out) { fifo1(in, out) }", c.site_of(0))
    readers = streams(c, "timed", ["out"] * 200)
    for reader in readers:
        reader.send(takes(1, MOST, timeout_ms=5000))
    return heard(readers, 20)


def idle_streams(c: Cluster) -> object:
    """One client opens the same port over and over, and keeps its streams."""
    c.deploy("crowded", "(in, out) { fifo1(in, out) }", c.site_of(0))
    host, port = c.servers[c.leader("crowded")].address.split(":")

    # The library needs too much for each stream, so this speaks HTTP/2 itself.
    def frame(kind: int, flags: int, stream: int, body: bytes) -> bytes:
        return len(body).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + body

    def ignore(connection: socket.socket) -> None:
        while connection.recv(1 << 16):
            pass

    headers = {":method": "POST", ":scheme": "http", ":path": "/tidelock.v1.Ports/Session", ":authority": host}
    headers |= {"content-type": "application/grpc", "te": "trailers"}
    head = b"".join(bytes([0, len(k), *k.encode(), len(v), *v.encode()]) for k, v in headers.items())
    opening = field(1, field(1, "crowded/out") + field(2, "client"))
    start = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(8, 0, 0, (1 << 30).to_bytes(4))
    calls = [frame(1, 4, n, head) + frame(0, 0, n, len(opening).to_bytes(5) + opening) for n in range(1, 8000, 2)]
    with ExitStack() as sockets:
        for _ in range(30):
            connection = sockets.enter_context(socket.create_connection((host, int(port)), 20))
            background(partial(ignore, connection))
            connection.sendall(start + b"".join(calls))
            time.sleep(0.3)
        time.sleep(3)
    return 30 * len(calls)


def idle_connections(c: Cluster, ending: bytes = b"") -> object:
    host, port = c.servers[0].http.removeprefix("http://").split(":")
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    count, end = 0, now() + 30
    with ExitStack() as sockets:
        while count < min(9000, most // 2) and now() < end and not c.dead():
            connection = sockets.enter_context(socket.create_connection((host, int(port)), 10))
            connection.sendall(b"POST /v1/status HTTP/1.1\r\nAuthorization: Bearer " + b"x" * 30_000 + ending)
            count += 1
        time.sleep(5)
    return count


def long_headers(c: Cluster) -> object:
    """The same connections finish their headers, and send no body."""
    return idle_connections(c, b"\r\nContent-Length: 2\r\n\r\n")


def full_shards(c: Cluster) -> object:
    """Every shard's buffers fill, and more puts wait behind them."""
    for n in range(3):
        c.deploy(f"hoard{n}", "(in[1..8], out[1..8]) { for i = 1..8 fifo<1000>(in[i], out[i]) }", c.site_of(n))
    writers = [each for n in range(3) for each in streams(c, f"hoard{n}", [f"in[{port}]" for port in range(1, 9)])]
    for seq in range(1, 41):
        for writer in writers:
            writer.send(puts(seq, [b'"' + b"x" * 200_000 + b'"']))
    return heard(writers, 30)


def waiting_puts(c: Cluster) -> object:
    c.deploy("blocked", "(in, out) { fifo<1000>(in, out) }", c.site_of(0))
    writers = streams(c, "blocked", ["in"] * 50)
    for seq in range(1, 21):
        for writer in writers:
            writer.send(puts(seq, [b'"' + b"x" * 500_000 + b'"']))
    return heard(writers, 15)


def names(c: Cluster) -> object:
    """Throwaway clients come and are erased, which leaves a mark of each name."""
    count = 500
    deploy(c, "marked", row(count, lambda _: {"is": "Sync"}), placement=at_first_site(c))
    channel = connect(c.servers[c.leader("marked")].address)
    end = now() + 20
    erased = 0
    while now() < end:
        clients = [Stream(channel, f"marked/in[{n}]", f"client{erased}") for n in range(count)]
        for client in clients:
            client.send(FORGET)
        for client in clients:
            client.await_answers(1, 5)
            client.close()
        erased += count
    return erased


def rounds(c: Cluster, fan: int = 16, way_in: str = "fifo1") -> object:
    """Many connectors copy an item into steps across a cut."""
    each = way_in + '(in, a[i]) transformer<"[value]">(a[i], b[i]) sync(b[i], out[i])'
    here, there = (c.servers[n].site for n in (0, 1))
    rules = [{"nodes": "out*", "site": there}, {"nodes": "*", "site": here}]
    c.deploy("cut", f"(in, out[1..{fan}]) {{ for i = 1..{fan} {{ {each} }} }}", dumps(rules))
    connector = c.call("describe", {"connector": "cut"}).check().body["connector"]
    cut = [name for n in range(40) if deploy(c, name := f"cut{n}", connector, placement=rules) == "OK"]
    channel = connect(c.servers[c.leader("cut", "out[1]")].address)
    readers = [Stream(channel, f"{name}/out[{n}]", "reader") for name in cut for n in range(1, fan + 1)]
    for reader in readers:
        reader.send(takes(1, 1))
    time.sleep(2)
    channel = connect(c.servers[c.leader("cut", "in")].address)
    writers = [Stream(channel, f"{name}/in", "writer") for name in cut]
    for writer in writers:
        writer.send(puts(1, [b'"' + b"x" * 900_000 + b'"']))
    return heard(readers + writers, 20)


def wide_rounds(c: Cluster) -> object:
    """The same with all copies in one step, which is just within the limit for the heap."""
    return rounds(c, 64 if str(c.heap).endswith("g") else 9, "sync")


def moves(c: Cluster) -> object:
    """Empty queues are moved to one server while they fill."""
    queues = [f"moved{server}" for server in c.others(0)]
    for server, name in enumerate(queues, 1):
        deploy(c, name, row(1, lambda _: fifo()))
        admin(c, "move", {"connector": name, "to": c.servers[server].id})
    writers = [streams(c, name, ["in[0]"])[0] for name in queues]
    moving = background(
        lambda: all_at_once(partial(admin, c, "move", {"connector": q, "to": c.servers[0].id}) for q in queues)
    )
    for seq in range(1, 201):
        for writer in writers:
            writer.send(puts(seq, [b'"' + b"x" * 200_000 + b'"']))
    return moving.result(), heard(writers, 10)


LOADS: list[Callable[[Cluster], object]] = [
    dense_json,
    many_nodes,
    deploys_at_once,
    expressions,
    initial_items,
    questions,
    cancels,
    rejections,
    idle_streams,
    idle_connections,
    long_headers,
    full_shards,
    waiting_puts,
    names,
    rounds,
    moves,
]


def after(seconds: float, load: Callable[[], object]) -> object:
    time.sleep(seconds)
    return load()


def case() -> Verdict:
    args = options(load=",".join(load.__name__ for load in LOADS), late="", servers=3, heap="256m")
    known = {load.__name__: load for load in [*LOADS, wide_rounds]}
    loads = [known[name] for name in args.load.split(",") if name != "none"]
    with Cluster(args.servers, heap=args.heap) as c:
        c.cli("balancer", "off").check()
        queues = [c.queue_on(server) for server in range(3)]
        for queue in queues:
            c.put(f"{queue}/in", "neighbour", 1, "precious").check()
        delays = [10 * (load.__name__ in args.late.split(",")) for load in loads]
        running = [background(partial(after, delay, partial(load, c))) for delay, load in zip(delays, loads)]
        items = []
        until(lambda: c.dead() or all(future.done() for future in running), max(57, 40 + 15 * len(loads)))
        died = c.dead()
        for load, future in zip(loads, running):
            say(f"{load.__name__}:", "cut short" if not future.done() else future.exception() or future.result())
        if not died:
            say("heaps in MiB:", c.heaps_mib())
            c.kill_everything()
            c.up()
            time.sleep(5)
            status = background(lambda: c.call("status", {})).result().body
            for name in {connector["name"] for connector in status.get("connectors", [])} - set(queues):
                require(until(partial(undeploy, c, name), 60), f"{name} cannot be undeployed")
            drained = [c.drain(f"{queue}/out") for queue in queues]
            say("the neighbours' last takes:", [last for _, last in drained])
            items = [item for taken, _ in drained for item in taken]
            died = c.dead()
        c.explain_deaths()
    return not died and items == ["precious"] * 3, f"{died} servers died; the neighbours got {len(items)} of 3 items"


if __name__ == "__main__":
    run(case)
