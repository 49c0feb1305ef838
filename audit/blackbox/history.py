"""One connector's completed operations, and whether its steps fit into one order in real time."""

from collections import defaultdict
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise

from .record import Fault, Finding, Operation


class History:
    def __init__(self, name: str, operations: list[Operation], faults: list[Fault]) -> None:
        self.name = name
        self.operations = operations
        self.faults = [felt for fault in faults if (felt := fault.as_felt_by(name))]
        self.findings: list[Finding] = []
        self.steps: dict[str | None, list[Operation]] = defaultdict(list)
        self._predecessors: dict[str | None, dict[str | None, str]] = defaultdict(dict)
        completed = [operation for operation in operations if operation.step]
        for operation in completed:
            self.steps[operation.step].append(operation)
        for first, second in pairwise(completed):
            if (first.port, first.client) == (second.port, second.client):
                self.before(first, second, "seq order")

    def at(self, *ports: str) -> list[Operation]:
        """Completed operations, in order of port, client and seq."""
        return [operation for operation in self.operations if operation.step and operation.port in ports]

    def is_well(self, server: str, start: float, end: float) -> bool:
        return not any(server in fault.victims and fault.overlaps(start, end) for fault in self.faults)

    def moment(self, instant: float) -> str:
        for fault in reversed(self.faults):
            if fault.began < instant:
                return f"{instant - fault.began:.1f} s after {fault.kind} {','.join(fault.victims)} began"
        return "before any fault"

    def report(self, rule: str, text: str) -> None:
        self.findings.append(Finding(rule, f"{self.name}: {text}"))

    def before(self, first: Operation, second: Operation, reason: str) -> None:
        self._predecessors[second.step][first.step] = reason

    def in_order(self, operations: list[Operation], reason: str) -> None:
        for first, second in pairwise(operations):
            self.before(first, second, reason)

    def check_order(self) -> None:
        """Gives each step its earliest possible instant. An order exists exactly if none is then too late."""
        try:
            order = list(TopologicalSorter({step: self._predecessors[step] for step in self.steps}).static_order())
        except CycleError as error:
            cycle = [f"{self.steps[a]} <{self._predecessors[b][a]}>" for a, b in pairwise(error.args[1])]
            self.report("faithful", f"steps must precede themselves: {' '.join(cycle[:8])}")
            return
        earliest: dict[str | None, tuple[float, str]] = {}
        for step in order:
            operations = self.steps[step]
            bounds = [(operation.sent, f"{operation} was sent") for operation in operations]
            bounds += [earliest[other] for other in self._predecessors[step]]
            instant, cause = earliest[step] = max(bounds)
            answered = min(operation.answered for operation in operations)
            if instant > answered:
                reasons = sorted(set(self._predecessors[step].values()))
                self.report("faithful", f"{operations} was answered {instant - answered:.4f} s before {cause}, "
                                        f"which must come first ({', '.join(reasons)})")
                return
