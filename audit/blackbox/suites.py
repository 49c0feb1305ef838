"""Which connectors run together, on what cluster, and through which faults by default."""

from dataclasses import dataclass

from .cases import ABSENCES, CASES, CORRIDORS, FED, MOVERS, PRESENCES, TIMED, Case
from .cases_wide import WIDE
from .faults import AIMED_KINDS, KINDS


@dataclass(frozen=True)
class Suite:
    servers: int
    cases: list[Case]
    kinds: list[str]
    java_options: str = ""


SUITES = {
    "all": Suite(6, CASES, KINDS),
    "moves": Suite(6, MOVERS, AIMED_KINDS["moves"]),
    "feeds": Suite(6, [FED, *TIMED], AIMED_KINDS["feeds"]),
    "corridors": Suite(12, CORRIDORS + [case for case in CASES if case.name.endswith("-cut") and not case.timed][:4],
                       ["kill", "pause", "cut-server"]),
    "absences": Suite(3, TIMED + ABSENCES, ["kill", "pause", "cut-server", "mute-server", "deafen-server"]),
    "presences": Suite(3, PRESENCES,
                       ["kill", "pause", "cut-server", "terminate", "kill-all", "redeploy", "terminate-in-cut"]),
    "wide": Suite(6, WIDE + TIMED, ["kill", "pause", "cut-site", "deafen-server", "strand-three", "kill-all",
                                    "redeploy"]),
    "neighbours": Suite(6, CASES, ["hoard", "crowd"], "-Xmx512m"),
}
