#!/usr/bin/env python3
"""A dead letter stays after a change that would not have carried it as an item (docs/operations.md, Dead letters), and
after a refusal nothing has changed (docs/api.md). No connector here multiplies an amount by 100 twice.

An order of 5 passes a transformer, which a change then removes. The order becomes a dead letter. A second change puts
the transformer behind the buffer, and is first refused because it makes another queue too small. The operator corrects
that, and retries the letter. With --control no change is refused.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

CENTS = "transformer<\"{'amount': value.amount * 100}\">"


def pay(before: str, behind: str, field: str, notes: int = 9) -> str:
    return (
        f"(in, out, note, noted) {{ {before}(in, a) fifo<9>(a, b) {behind}(b, c) "
        f'transformer<"value.{field}">(c, out) fifo<{notes}>(note, noted) }}'
    )


def case() -> Verdict:
    chosen = options(control=False)
    with Cluster(1, "512m") as c:
        c.deploy("pay", pay(CENTS, "sync", "amuont"))
        c.put("pay/in", "shop", 1, {"amount": 5}).check()
        for seq in 1, 2:
            c.put("pay/note", "shop", seq, seq).check()
        c.try_deploy("pay", pay("sync", "sync", "amuont"), "--yes").check()
        require(c.take("pay/out", "bank", 1, timeoutMs=1000).status == 409, "the order passed")
        if not chosen.control:
            refused = c.try_deploy("pay", pay("sync", CENTS, "amount", notes=1), "--yes")
            require(refused.code == 1, refused.text)
        change = c.try_deploy("pay", pay("sync", CENTS, "amount"), "--yes")
        require(change.code in (0, 1), change.text)
        retry = c.cli("dead", "retry", "pay", "--all")
        say(f"dead retry: exit {retry.code}: {retry.text}")
        answer = c.take("pay/out", "bank", 2, timeoutMs=1000)
        letters = c.call("dead-list", {"connector": "pay"}).check().body["letters"]
    if not answer.ok:
        return len(letters) == 1, f"the order did not come, and {len(letters)} letter stayed"
    return answer.value == 500, f"an amount of 5 came as {answer.value}"


if __name__ == "__main__":
    run(case)
