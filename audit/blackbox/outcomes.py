"""The rules for answers, repeats, timeouts and `done`, which hold for every connector."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .record import NO_ANSWER, SETTLED, Exchange, Finding, Operation, Record

_OUTCOMES = {200: "completed", 409: "refused", 503: "unknown"}


def check_outcomes(record: Record, operations: list[Operation]) -> Iterator[Finding]:
    by_client: dict[tuple[str, str], list[Exchange]] = defaultdict(list)
    for exchange in record.exchanges:
        by_client[exchange.request["port"], exchange.request["client"]].append(exchange)
        if exchange.status != NO_ANSWER and not _is_well_formed(exchange):
            yield Finding("answers", _show(exchange))
    for exchanges in by_client.values():
        yield from _check_done(exchanges)
    for operation in operations:
        yield from _check_operation(operation)
    for first, second in pairwise(operations):
        same_client = (first.connector, first.port, first.client) == (second.connector, second.port, second.client)
        if same_client and second.answered < first.sent:
            yield Finding("held", f"{second} was settled before its predecessor was sent")


def check_step_ids(steps: dict[str, set[str]]) -> Iterator[Finding]:
    """`steps` has each connector's ids."""
    connector_of: dict[str, str] = {}
    for connector, ids in steps.items():
        for step in ids:
            if connector_of.setdefault(step, connector) != connector:
                yield Finding("step-ids", f"{connector} and {connector_of[step]} both have a step {step}")


def _is_well_formed(exchange: Exchange) -> bool:
    status, answer = exchange.status, exchange.answer
    if exchange.method == "done":
        return bool(answer.get("done", -1) >= exchange.request["done"]) if status == 200 else status == 503
    if status == 410 or (status == 422 and exchange.altered):
        return set(answer) == {"error"}
    if exchange.altered and status in SETTLED:
        return False
    fields = {"outcome", "reason"} if status != 200 else {"outcome", "step"}
    if status == 200 and exchange.method == "take":
        fields.add("value")
    return status in _OUTCOMES and set(answer) == fields and answer["outcome"] == _OUTCOMES[status]


def _check_operation(operation: Operation) -> Iterator[Finding]:
    if not operation.settled:
        yield Finding("progress", f"{operation} never settled: {_show(operation.exchanges[-1])}")
    for repeat in operation.settled[1:]:
        if repeat.answer != operation.answer:
            yield Finding("repeats", f"{_show(operation.settled[0])}, but {_show(repeat)}")
    if operation.answer.get("outcome") != "refused":
        return
    if operation.answer.get("reason") == "timeout":
        expiry = min(each.sent + each.request["timeoutMs"] / 1000 for each in operation.exchanges)
        if operation.answered < expiry - 0.002:
            yield Finding("timeouts", f"{operation} was refused {expiry - operation.answered:.3f} s early")
    elif not operation.is_put or "n" in operation.value:
        yield Finding("answers", f"refused with no timeout or failed expression: {_show(operation.settled[0])}")


def _check_done(exchanges: list[Exchange]) -> Iterator[Finding]:
    events = [(each.sent, False, each) for each in exchanges] + [(each.ended, True, each) for each in exchanges]
    said = saved = 0
    for _, is_answer, exchange in sorted(events, key=lambda event: event[:2]):
        seq = exchange.request.get("seq")
        if not is_answer:
            said = max(said, exchange.request.get("done", 0))
            if seq and seq <= saved and exchange.status not in (410, 503, NO_ANSWER):
                yield Finding("done", f"done {saved} was saved, but {_show(exchange)}")
        elif exchange.method == "done" and exchange.status == 200:
            saved = max(saved, exchange.request["done"])
        elif exchange.status == 410 and (seq is None or seq > said):
            yield Finding("done", f"the client had said only done {said}, but {_show(exchange)}")


def _show(exchange: Exchange) -> str:
    return (f"{exchange.method} {str(exchange.request)[:220]} through {exchange.server} at {exchange.sent:.3f} "
            f"got {exchange.status} {str(exchange.answer)[:200]}")
