"""Regions with many parties, cut into trees and rings of fragments. Each node named `hub` gets a machine."""

from .cases import Case, treo
from .clients import Role
from .meanings import (Meaning, carries, loses_only_unread, loses_only_when_full, passes_if, prefers_buffer,
                       prefers_writer, shapes)

_GROUPS = [[f"{group}{index}" for index in range(1, 7)] for group in "defg"]
_LEAVES = [port for group in _GROUPS for port in group]
_FEW = [group[0] for group in _GROUPS]
_TREE = {"hub0": ["hub1", "hub2"], "hub1": ["hub3", "hub4"], "hub2": ["hub5", "hub6"],
         **{f"hub{index}": group for index, group in enumerate(_GROUPS, 3)}}
_MERGERS = " ".join(f"merger({', '.join(below)}, {hub})" for hub, below in _TREE.items())
_ROUTERS = " ".join(f"xrouter({hub}, {', '.join(below)})" for hub, below in _TREE.items())
_SYNCS = " ".join(f"sync({hub}, {node})" for hub, below in _TREE.items() for node in below)
_PACER = Role("put", "in", window=1, pause_s=0.1, steady=True)
_WAITER = Role("take", "g6", window=8, pause_s=0.005, steady=True, timeout_ms=20_000)


def _wide(name: str, ports: list[str], body: str, roles: list[Role], meanings: list[Meaning],
          runs_dry: bool = True) -> Case:
    return Case(name, treo(", ".join(ports), body), roles, meanings, {ports[0]: "a"}, runs_dry, spread="hub*")


def _each(method: str, ports: list[str], pause_s: float, spoiled_share: float = 0) -> list[Role]:
    return [Role(method, port, window=2, pause_s=pause_s, spoiled_share=spoiled_share) for port in ports]


def _ring(size: int) -> Case:
    """Each step needs a diner and the two forks that it shares with its neighbours."""
    seats = [(index, (index + 1) % size) for index in range(size)]
    body = " ".join(f"xrouter(fork{i}, left{i}, right{i}) sync(diner{i}, hub{i}) syncdrain(hub{i}, left{i}) "
                    f"syncdrain(hub{i}, right{j}) sync(hub{i}, fed{i})" for i, j in seats)
    puts, takes = [f"{kind}{i}" for kind in ("diner", "fork") for i, _ in seats], [f"fed{i}" for i, _ in seats]
    return _wide("ring", puts + takes, body, _each("put", puts, 0.1) + _each("take", takes, 0.1),
                 [shapes(*(f"diner{i} fork{i} fork{j} fed{i}" for i, j in seats)),
                  *(carries(f"diner{i}", f"fed{i}") for i, _ in seats)])


WIDE = [
    _wide("delta", ["out", *_LEAVES], f"{_MERGERS} sync(hub0, out)",
          [*_each("put", _LEAVES, 0.3), Role("take", "out", 2, 8, 0.02)],
          [shapes(*(f"{port} out" for port in _LEAVES)), carries(" ".join(_LEAVES), "out")]),
    _wide("spray", ["in", *_LEAVES], f"sync(in, hub0) {_SYNCS}",
          [Role("put", "in", 2), *_each("take", _LEAVES, 0.08)],
          [shapes(" ".join(["in", *_LEAVES])), carries("in", " ".join(_LEAVES))]),
    _wide("deal", ["in", *_LEAVES], f"sync(in, hub0) {_ROUTERS}",
          [Role("put", "in", 2), *_each("take", _LEAVES[::2], 0.2)],
          [shapes(*(f"in {port}" for port in _LEAVES)), carries("in", " ".join(_LEAVES))]),
    _wide("sieve", ["x", "y", *_FEW],
          " ".join(f'filter<"value.n < 50">({port}, hub{index})' for index, port in enumerate(_FEW, 3))
          + " merger(hub3, hub4, hub1) merger(hub5, hub6, hub2) merger(hub1, hub2, hub0) sync(hub0, x) sync(hub0, y)",
          [*_each("put", _FEW, 0.08, 0.1), *_each("take", ["x", "y"], 0.02)],
          [shapes(*_FEW, *(f"{port} x y" for port in _FEW)), carries(" ".join(_FEW), "x y"),
           *(passes_if(port, "x", lambda put: bool(put.value["n"] < 50)) for port in _FEW)]),
    _ring(5),
    # In these, the reason for a loss or for a low item lies at a leaf, three cuts away.
    _wide("overflow-deep", ["in", "out"], "lossy(in, hub0) sync(hub0, hub1) sync(hub1, hub2) fifo<3>(hub2, out)",
          [Role("put", "in"), Role("take", "out")], [shapes("in", "out"), loses_only_when_full("in", "out", 3)]),
    _wide("lossy-deep", ["in", *_LEAVES], f"lossy(in, hub0) {_ROUTERS}", [_PACER, _WAITER],
          [shapes("in", "in g6"), carries("in", "g6"), loses_only_unread("in", "g6")], runs_dry=False),
    _wide("priority-deep", ["low", "out", *_LEAVES], f"{_MERGERS} prioritymerger(hub0, low, out)",
          [Role("take", "out", window=1, pause_s=0.1, steady=True), Role("put", "low", steady=True),
           Role("put", "g6", window=8, pause_s=0.005, steady=True, timeout_ms=20_000)],
          [shapes("g6 out", "low out"), carries("g6 low", "out"), prefers_writer("g6", "out")], runs_dry=False),
    _wide("priority-buffered", ["low", "out", "high", *_LEAVES[:-1]],
          f"fifo<4>(high, g6) {_MERGERS} prioritymerger(hub0, low, out)",
          [Role("put", "high", pause_s=0.15), Role("put", "low"), Role("take", "out", pause_s=0.04)],
          [shapes("high", "out", "low out"), prefers_buffer("high", "low", "out", 4)]),
]
