# Blaming the item at fault

**The problem.** An expression that read several items set the longest-waiting one aside when it failed. Five puts with a misspelt field
thus moved all five berths of a pool to `dead-letter` (`faults/faithful/refused_put_sets_good_items_aside.py`). A bad `variable` likewise condemned every
buffered item that met it.

| Option | Verdict |
|---|---|
| The oldest item | The bug. |
| Always the put | One bad item in a buffer then has every put refused, for good. |
| Try each item with made-up partners | Not built. A branch clears a bad item, and a partner that cannot be made up condemns a good one. |
| Try the put with the next item of the buffer | Not built. A `fifo1` has none, and two bad items in a row block as before. |
| Find the operation that fails, and what its operands were made from | Chosen, with the next two for what it cannot tell. |
| Try each item with the partners of the last success | It tells `1 + "1"` apart in any connector that has worked since its last failover. |
| Count the puts refused beside one item | The last resort. |

**How.** `Diagnosis` evaluates subexpressions, from the root down to the innermost that fails. At a call with two operands it tries each with a few
stand-ins for the other. `Reads` and `Provenance` follow the operand back through literals and earlier expressions of the step, so a pair that a `binop` has made is
split again. All of it runs only after a failure that has several suspects. A success costs one soft reference.

**A wrong first thought.** The last success cannot convict after a missed look-up. A table that has rightly lost a key fails with the old key, and the put with that
key works with the old table. There it only acquits.

**What is a guess.** With no success to go by, `1 + "1"` is the same whichever side is wrong, so every rule either blocks or costs a good item at times. Ten
refusals for one dead letter is a choice and not a measurement. It applies only to an item that no evidence acquits.

**No rule is exact.** Take `a + b`, a `fifo1` that holds `1`, and puts of `"1"` without end. If the connector adds numbers, the puts are bad and the item must stay. If it joins texts, the item is bad and must go. The
cluster sees the same in both.

What can be known is whether the item blocks anything. If the put fails with every item behind it too, the buffer has room, and nothing else feeds that operand, setting it aside helps nobody. Such a put no longer counts, so
50 bad puts cost a pool of three nothing, where they cost all three. A good item that arrives later suits the put, and the count then runs. 

A lone item, a full buffer and a pool of over 256 still went by the count, so ten bad puts cost a good item. Now the items that wait at the buffer's writing end are tried too, with the last put that gave up there, since a writer
that polls may never wait at the right moment. Of a long buffer, the next 256 and the newest are tried: once its producer is mended, the newest is good. The count remained where those items were on disk or another shard, or passed an expression or a merger.

**What cannot be seen proves nothing.** Each of those patches made one more place visible, and left "unseen" meaning "guilty". It now means "refuse the put", and each such refusal sends for evidence. `Sampler` follows the
items' way backwards, through cuts, disks, halves of buffers, delays and the regions that fill them. `Alternatives` replays the step's expressions on the samples. An item goes only after ten refusals, and only when
a sample suits the put in its place. A late or lost answer costs more refusals, and never an item.

| Option | Verdict |
|---|---|
| Put samples into every offer | It would cost the path of a put. |
| Compare the shapes of items, and evaluate nothing | It misses `a / (a * b)` with a `b` of 0. |
| Pass the doubtful item over | Buffers keep their order. |

One case stays, since the cluster [sees the same](bugs/bad-item-costs-good-neighbour.md) whichever side is wrong: in a pool of `1` and `"x"`, puts of texts cost the `1`.
The next outputs of a `join` or `jobs` are [forecast](bugs/bad-puts-condemn-finished-job.md), and a long buffer is [searched a window at a time](bugs/bad-run-wedges-buffer.md).

**Two acknowledged items.** One must go at once. It was always the older, so one queued text emptied a whole pool of numbers. Now an item that has outlasted one such failure goes at its next.

**A running total is never a suspect beside an item.** Emptying it would silently start it again.

**Tests.** `BlameTest`. `verify` now lets a cell be set aside beside a put or a buffered item on which its expression fails.

## The rules as built

An expression fails on a missing field, a wrong type, opaque bytes, a filter result that is not a boolean, a result that JSON cannot hold,
or a [limit](limits-by-design.md#limits-of-expressions-and-steps). Nothing else in that step happens.

| The item came from | Then |
|---|---|
| a put | The put is refused, with the expression and the cause. |
| a buffer | It moves to the connector's `dead-letter` port. If that is full, the item waits. |
| a cell | It moves to `dead-letter`, and the cell becomes empty. |
| a spout or a constant | That flow is impossible. |

An item is set aside only when the rest of its step could fire and is allowed, so an expression on a branch that is shut condemns nothing. A
transformer's branch is shut while its output is. A filter's is not, since it might drop the item.

If an expression reads several items, only the one at fault is blamed, also when an earlier expression of the step has combined them:

| The operation that fails | At fault |
|---|---|
| Reads one item, as at a missing field | That item. |
| Has an operand that nothing would suit, such as a text in a product or a divisor of 0 | That operand's item. |
| Has two operands that only do not suit each other, such as `1 + "1"` | The one that would also have spoilt the expression's last success, if its server remembers one. |

Where that does not tell, a put is refused. Without a put, a buffer's item goes before a cell's, and the older before the younger. A cell
that is computed from itself, such as a running total, is never blamed: with no other item, the flow is impossible.

## Sending letters back

Mend the connector, and `dead retry CONNECTOR --all` moves each to the tail of its buffer, exactly once, also if a change has renamed that. One that fails again gets a new id.
`dead drop` drops letters. Both take ids or `--all`, and pause the connector as a change does, once for each MiB of letters.

A `delay`'s letter waits afresh, and that of a `join` or `jobs` returns to the output that gave it. One from `work` is only removed, since its job never left.
A letter stays if its buffer or cell is full or gone. The command then exits with 1.
