"""The connectors under test: their text, where they run, who uses them, and what they mean."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from .clients import Role
from .meanings import (Meaning, alternates, buffer, carries, conserves, in_turn, latest, loses_only_unread,
                       loses_only_when_full, passes_if, prefers_buffer, prefers_writer, shapes)
from .record import Operation


@dataclass(frozen=True)
class Case:
    name: str
    treo: str
    roles: list[Role]
    meanings: list[Meaning]
    sites: dict[str, str] = field(default_factory=dict)
    runs_dry: bool = True
    spread: str = ""  # Nodes that each get a machine.
    timed: bool = False  # Its puts are always enabled, so a wait is the cluster's own.
    waiting_port: str = ""  # Requests always wait here, and the first role sets off the steps that must heed them.
    is_moved: bool = False  # Redeploys move it although it is timed, and its puts are not timed meanwhile.
    rewrites: list[str] = field(default_factory=list)  # Other texts with the same meaning, which redeploys use in turn.


def treo(ports: str, body: str) -> str:
    imports = sorted(set(re.findall(r"(?:^|\s)(\w+)[<(]", body)))
    return "".join(f"import reo.{name};\n" for name in imports) + f"main({ports}) {{ {body} }}\n"


def _put(port: str, clients: int = 1, pause_s: float = 0.05, spoiled_share: float = 0) -> Role:
    return Role("put", port, clients, pause_s=pause_s, spoiled_share=spoiled_share)


def _take(port: str, clients: int = 1, pause_s: float = 0.04) -> Role:
    return Role("take", port, clients, pause_s=pause_s)


def _is_small(put: Operation) -> bool:
    return bool(put.value.get("n", 100) < 50)


def _is_spoiled(put: Operation) -> bool:
    return "n" not in put.value


_CUT = [
    Case("fan", treo("in, x, y, z, log", "sync(in, x) sync(in, y) sync(in, z) fifo<8>(in, log)"),
         [_put("in", 2), _take("x", 2), _take("y"), _take("z"), _take("log")],
         [shapes("in x y z", "log"), carries("in", "x y z"), buffer("in", "log", 8)],
         {"in": "a", "x": "a", "y": "b", "z": "c", "log": "b"}),
    Case("merge", treo("p, q, r, out", "merger(p, q, r, out)"),
         [_put("p"), _put("q", 2), _put("r"), _take("out", 2)],
         [shapes("p out", "q out", "r out"), carries("p q r", "out")], {"p": "a", "q": "b", "r": "c", "out": "b"}),
    Case("route", treo("in, x, y, z", "xrouter(in, x, y, z)"), [_put("in", 2), _take("x"), _take("y"), _take("z")],
         [shapes("in x", "in y", "in z"), carries("in", "x y z")], {"in": "c", "x": "a", "y": "b", "z": "c"}),
    Case("barrier", treo("p, q, x, y", "barrier(p, q, x, y)"), [_put("p"), _put("q"), _take("x"), _take("y")],
         [shapes("p q x y"), carries("p", "x"), carries("q", "y")], {"p": "a", "q": "b", "x": "c", "y": "a"}),
    Case("diamond", treo("in, x, y", "sync(in, x) sync(in, y) syncdrain(x, y)"), [_put("in"), _take("x"), _take("y")],
         [shapes("in x y"), carries("in", "x y")], {"in": "a", "x": "b", "y": "c"}),
    Case("alternate", treo("p, q, r, out", "alternator(p, q, r, out)"), [_put("p"), _put("q"), _put("r"), _take("out")],
         [shapes("p q r out", "out"), alternates(["p", "q", "r"], "out")], {"p": "a", "q": "b", "r": "c", "out": "b"}),
    Case("turns", treo("p, q, r", "sequencer(p, q, r)"), [_put("p"), _put("q"), _put("r")],
         [shapes("p", "q", "r"), in_turn("p", "q", "r")], {"p": "a", "q": "b", "r": "c"}),
    Case("lossy", treo("in, out", "lossy(in, out)"),
         [Role("put", "in", window=1, pause_s=0.15, steady=True), Role("take", "out", window=20, steady=True)],
         [shapes("in", "in out"), carries("in", "out"), loses_only_unread("in", "out")], {"in": "a", "out": "c"}),
    Case("overflow", treo("in, out", "lossy(in, mid) fifo<3>(mid, out)"), [_put("in"), _take("out", pause_s=0.05)],
         [shapes("in", "out"), loses_only_when_full("in", "out", 3)], {"in": "b", "mid": "c", "out": "a"}),
    Case("priority", treo("high, low, out", "fifo<4>(high, mid) prioritymerger(mid, low, out)"),
         [_put("high", pause_s=0.15), _put("low"), _take("out")],
         [shapes("high", "out", "low out"), prefers_buffer("high", "low", "out", 4)],
         {"high": "a", "mid": "b", "low": "c", "out": "c"}),
    Case("filter", treo("in, out, all", 'filter<"value.n < 50">(in, out) sync(in, all)'),
         [_put("in", 2, spoiled_share=0.1), _take("out"), _take("all")],
         [shapes("in all", "in all out"), carries("in", "out all"), passes_if("in", "out", _is_small)],
         {"in": "c", "out": "a", "all": "b"}),
    Case("letters", treo("in, out", 'fifo<4>(in, mid) filter<"value.n < 50">(mid, out)'),
         [_put("in", spoiled_share=0.2), _take("out"), _take("dead-letter")],
         [shapes("in", "out", "dead-letter"), conserves("in", "out", _is_small),
          conserves("in", "dead-letter", _is_spoiled)], {"in": "a", "mid": "b", "out": "c"}),
    Case("variable", treo("in, out", "variable(in, out)"), [_put("in"), _take("out", 2)],
         [shapes("in", "out", "in out"), latest("in", "out", rereads=True)], {"in": "b", "out": "c"}, runs_dry=False),
    Case("newest", treo("in, out", "shiftlossyfifo1(in, out)"), [_put("in"), _take("out")],
         [shapes("in", "out", "in out"), latest("in", "out", rereads=False)], {"in": "c", "out": "a"}),
    Case("gather", treo("in, out", "fifo<5>(in, out)"), [_put("in", 3), _take("out")],
         [shapes("in", "out"), buffer("in", "out", 5)], {"in": "a", "out": "b"}),
    Case("scatter", treo("in, x, y", "fifo<2>(in, mid) xrouter(mid, x, y)"), [_put("in"), _take("x", 2), _take("y")],
         [shapes("in", "x", "y"), buffer("in", "x y", 2)], {"in": "c", "mid": "a", "x": "b", "y": "c"}),
    Case("relay", treo("in, x, y", "fifo<3>(in, mid) xrouter(mid, u, v) fifo<2>(u, x) fifo1(v, y)"),
         [_put("in"), _take("x"), _take("y")], [shapes("in", "x", "y"), conserves("in", "x y")],
         {"in": "a", "mid": "b", "u": "c", "v": "a", "x": "a", "y": "b"}),
]

_STEADY_WRITER = Role("put", "in", window=1, steady=True, padded_share=0.2)
TIMED = [
    Case(f"timed-{site}", treo("in, out", "fifo<10000>(in, out)"),
         [_STEADY_WRITER, Role("take", "out", pause_s=0.02, steady=True)],
         [shapes("in", "out"), buffer("in", "out", 10000)], {"*": site}, timed=True) for site in "abc"
] + [
    Case("timed-cut", treo("in, x, y", "sync(in, x) sync(in, y)"),
         [_STEADY_WRITER] + [Role("take", port, pause_s=0.005, steady=True) for port in "xy"],
         [shapes("in x y"), carries("in", "x y")], {"in": "a", "x": "b", "y": "c"}, timed=True),
]


def _tenants(order: Sequence[str]) -> str:
    """Alike instances, which differ only in the ports that they serve. `spare` is never used."""
    ports = ", ".join(f"{name}In, {name}Out" for name in sorted(order))
    lanes = " ".join(f"lane({name}In, {name}Out)" for name in order)
    return ("import reo.fifo;\nimport reo.sync;\nlane(a, b) { sync(a, x) fifo<8>(x, y) sync(y, b) }\n"
            f"main({ports}) {{ {lanes} }}\n")


_TENANTS = Case(
    "tenants", _tenants("pq"),
    [role for name in "pq" for role in (_put(f"{name}In"), _take(f"{name}Out", pause_s=0.1))],
    [shapes("pIn", "pOut", "qIn", "qOut"), buffer("pIn", "pOut", 8), buffer("qIn", "qOut", 8)], {"p*": "a", "q*": "b"},
    rewrites=[_tenants(order.split()) for order in ("q p", "spare q p", "p spare q", "p q")])

CASES = [replace(case, name=f"{case.name}-cut") for case in _CUT] + [
    replace(case, name=f"{case.name}-whole", sites={}) for case in _CUT] + TIMED + [_TENANTS]


def _corridor(name: str, hops: int, entry: str, roles: list[Role], meanings: list[Meaning], ports: str = "in") -> Case:
    """`entry` feeds hop[0]. The readers x and y are halfway along and at the end."""
    syncs = " ".join(f"sync(hop[{index}], hop[{index + 1}])" for index in range(hops))
    body = f"{entry} {syncs} sync(hop[{hops // 2}], x) sync(hop[{hops}], y)"
    return Case(name, treo(f"{ports}, x, y", body), roles, meanings, spread="hop[*]")


_ALL_HEAR = [shapes("in x y"), carries("in", "x y")]
_READERS = [_take("x", 2, 0.02), _take("y", 1, 0.01)]
CORRIDORS = [
    _corridor("corridor-11", 11, "sync(in, hop[0])", [_put("in", 3), *_READERS], _ALL_HEAR),
    _corridor("corridor-23", 23, "sync(in, hop[0])", [_put("in", 3), *_READERS], _ALL_HEAR),
    replace(_corridor("corridor-moved", 11, "sync(in, hop[0])", [_put("in", 2), *_READERS], _ALL_HEAR),
            sites={"in": "a", "y": "c"}),
    _corridor("corridor-buffered", 11, "fifo<8>(in, hop[0])", [_put("in"), _take("x"), _take("y")],
              [shapes("in", "x y"), buffer("in", "y", 8), buffer("in", "x", 8)]),
    _corridor("corridor-merged", 11, "merger(p, q, hop[0])", [_put("p"), _put("q"), *_READERS],
              [shapes("p x y", "q x y"), carries("p q", "x y")], ports="p, q"),
    replace(_corridor("timed-corridor", 11, "sync(in, hop[0])",
                      [_STEADY_WRITER] + [Role("take", port, pause_s=0.005, steady=True) for port in "xy"], _ALL_HEAR),
            timed=True),
]


def _absences(sites: str, name: str, absentee: Role) -> list[Case]:
    """Steps rest on "nothing waits" at a port that has had a client, and none may be held for its return."""
    return [
        Case(f"{name}-reader-{sites}", treo("in, out", "lossy(in, out)"), [_STEADY_WRITER, absentee],
             [shapes("in", "in out"), carries("in", "out")], dict(zip(["in", "out"], sites)),
             runs_dry=False, timed=True),
        Case(f"{name}-writer-{sites}", treo("high, low, out", "prioritymerger(high, low, out)"),
             [replace(absentee, method="put", port="high"), replace(_STEADY_WRITER, port="low"),
              Role("take", "out", pause_s=0.005, steady=True)],
             [shapes("high out", "low out"), carries("high low", "out")], dict(zip(["low", "high", "out"], sites)),
             timed=True),
    ]


def _presences(sites: str, name: str, waiter: Role) -> list[Case]:
    """No step may pass the waiter over. Unless it is busy, it waits for seconds while no request comes or ends."""
    busy = name.startswith("busy")
    pacer = Role("put", "in", window=1, pause_s=0.03 if busy else 0.2, rest_s=0.04 if busy else 2.1, steady=True)
    prefix = "leaving-" if waiter.leaves else ""
    return [
        Case(f"{prefix}lossy-{name}-{sites}", treo("in, out", "lossy(in, out)"), [pacer, waiter],
             [shapes("in", "in out"), carries("in", "out"), loses_only_unread("in", "out")],
             dict(zip(["in", "out"], sites)), runs_dry=False, timed=True, waiting_port="out", is_moved=True),
        Case(f"{prefix}priority-{name}-{sites}", treo("high, low, out", "prioritymerger(high, low, out)"),
             [replace(pacer, method="take", port="out"), replace(waiter, method="put", port="high"),
              Role("put", "low", steady=True)],
             [shapes("high out", "low out"), carries("high low", "out"), prefers_writer("high", "out")],
             dict(zip(["low", "high", "out"], sites)), runs_dry=False, waiting_port="high"),
    ]


# Its timeout outlasts every fault.
_WAITER = Role("take", "out", window=2, pause_s=0.005, steady=True, timeout_ms=40_000)
_LONER = replace(_WAITER, window=1, shuns=False, hides=True)
_WAITERS = {
    "busy-http": replace(_WAITER, window=40),
    "busy-grpc": replace(_WAITER, window=40, streams=True),
    "quiet-http": replace(_WAITER, shuns=False),
    "quiet-grpc": replace(_WAITER, streams=True),
    "away-http": _LONER,
    "fickle-http": replace(_LONER, leaves=True),
}
_ABSENTEES = {"absent": replace(_LONER, once=True), "gone": replace(_LONER, pause_s=0.05)}
_PLACEMENTS = ["aaa", "bbb", "ccc", "abc", "bca", "cab"]
ABSENCES = [case for sites in _PLACEMENTS for name, role in _ABSENTEES.items() for case in _absences(sites, name, role)]
PRESENCES = [case for sites in _PLACEMENTS for name, role in _WAITERS.items() for case in _presences(sites, name, role)]

# The balancer moves only busy parts, so `bench` loads a second buffer beside the one that is judged.
_LANES = [replace(TIMED[0], name=f"lane-{index}", sites={},
                  treo=treo("in, out, bulkIn, bulkOut", "fifo<10000>(in, out) fifo<1000>(bulkIn, bulkOut)"))
          for index in range(1, 9)]
MOVERS = _LANES + TIMED[3:] + [case for case in CASES if case.name.endswith("-whole")] + [
    replace(case, sites={}) for name in ("quiet-http", "away-http", "fickle-http")
    for case in _presences("any", name, _WAITERS[name])]
FED = Case("fed", treo("in, out", "fifo<200>(in, out)"),
           [Role("put", "in", window=16, pause_s=0.01, steady=True, streams=True, bulk=100_000, timeout_ms=40_000),
            Role("take", "out", window=64, pause_s=0.002, steady=True, streams=True)],
           [shapes("in", "out"), buffer("in", "out", 200)], {"*": "a"}, timed=True)
