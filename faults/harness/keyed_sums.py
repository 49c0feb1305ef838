"""A connector `c` that adds each put at `add` to an output of a `jobs` or a `join`, to see which is blamed."""

import time
from collections.abc import Callable

from harness import blocked
from harness.cluster import Cluster, Verdict, background, require


def deploy_jobs(c: Cluster, places: int) -> None:
    body = f"""(in, work, result, failed, add, out) {{ jobs<"", "1h", 3, {places}>(in, work, result, ok, failed)
  binop<"a + b.value">(add, ok, sum) fifo<10>(sum, out) }}"""
    c.deploy("c", body, parts="import reo.binop;")


def deploy_join(c: Cluster, places: int, total: str) -> None:
    body = f"""(in[1..2], late, add, out) {{ join<"value.id", "1h", {places}>(in[1..2], ok, late)
  binop<"{total}">(add, ok, sum) fifo<10>(sum, out) }}"""
    c.deploy("c", body, parts="import reo.binop;")


def work(c: Cluster, seq: int, result: object) -> None:
    ticket = c.take("c/work", "worker", seq).check().value["ticket"]
    c.put("c/result", "worker", seq, {"ticket": ticket, "value": result}).check()


def good_put_gets_through(c: Cluster, bad: list[str], produce_six: Callable[[], None]) -> Verdict:
    """The buffer holds two outputs with those texts. Each refuses a put, until an operator sets it aside."""
    mended = background(produce_six)
    freed = 0
    for seq, text in enumerate(bad, 1):
        require(c.put("c/add", "good", seq, 100, timeoutMs=2000).outcome == "refused", "a number suited a text")
        freed += blocked.set_aside(c, "c/add", text)
    mended.result()
    c.put("c/add", "good", 3, 100, timeoutMs=2000)
    sums, dead = c.drain("c/out")[0], c.drain("c/dead-letter")[0]
    right = sums == [106] and freed == len(dead) == 2 and blocked.is_cleared(c)
    return right, f"the sums are {sums}, and {len(dead)} of 2 bad items are dead letters"


def bad_puts_cost_nothing(c: Cluster, entrance: str, waiting: object) -> Verdict:
    """The buffer is full, with outputs of 1, 2 and 3."""
    c.ask(0, entrance, 1, 8, waiting)
    time.sleep(0.3)
    for seq in range(1, 41):
        require(c.put("c/add", "bad", seq, "100", timeoutMs=300).outcome == "refused", "a text was not refused")
        time.sleep(0.05)
    for seq in 1, 2, 3:
        c.put("c/add", "good", seq, 100, timeoutMs=1000)
    sums, dead = c.drain("c/out")[0], c.drain("c/dead-letter")[0]
    right = sums == [101, 102, 103] and not dead
    return right, f"the sums are {sums}, and {len(dead)} of 3 good items are dead letters"
