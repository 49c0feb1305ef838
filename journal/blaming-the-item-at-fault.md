# Blaming the item at fault

**The problem.** An expression that reads several items fails, and one of them must give way. Two promises stood: only the item at fault pays, and a failure never wedges a connector.
They conflict. Take `a + b`, a buffer that holds `1`, and puts of `"1"` without end. If the connector adds numbers, the puts are bad and the item must stay. If it joins texts, the item is bad and
must go. The cluster sees the same in both. Five releases of [guesses](#the-guesses-that-were-tried) each cost good items or wedged on bad ones, and six fault cases stayed open.

**The choice.** Keep the first promise, and let a person tell the twins apart. A stored item goes only on proof. Otherwise the step waits, that is reported, and `dead add` ends it.

| Option | Verdict |
|---|---|
| Guess better | Each fix made one more place visible, and the next test found another. It had grown to about 1,400 lines, now in [attempts](attempts/guessing-the-bad-item). |
| Set all suspects aside | One bad put could empty a pool. |
| Pass the doubtful item over | Buffers keep their order. |
| Wait, report, and have a command | Chosen. It costs an operator's time, which `expect` can spare. |

## What counts as proof

The expression must fail on the item whatever its other items are. `Reads` and `Provenance` follow each operand back through literals and the step's earlier expressions, so a pair that a `binop` has made
is split again. For each suspect, `Diagnosis` evaluates the parts that read only that item, and takes the others as unknown:

| Part | Fails for certain if |
|---|---|
| One that reads only the item | It fails. |
| `c ? x : y`, `&&`, `\|\|` | It fails on every way that an unknown condition leaves open. |
| An operator with one known operand | No stand-in suits that, as for a text in a product or a divisor of 0. |
| `map` or `filter` | The range is known, and the body fails on one element. |
| Any other call | An operand fails. |

It runs only after a failure that involves several items, and a success costs nothing.

**A wrong first thought** was to keep the old diagnosis, which found the innermost operation that fails. In `a ? b.plug : b.yard` that is `b.yard`, which reads one item. But a berth with a plug and no yard is
good, and puts of `false` would empty the pool. The same holds if a filter or a guard on another item has led to the expression, so those items count as suspects too. The stand-ins were unsound as well:
none is long enough for `a.substring(5)`. They now serve only the operators and four tests of texts.

An atom's own state is an unknown partner, and is never set aside unasked. If a failure reads only constants and what cells started with, the flow is impossible, as it always was.

| Beside a blocked step | Rule | Why |
|---|---|---|
| A `lossy` that feeds it | Waits | Otherwise a failure would drop every item silently. |
| A low input | Flows | The high one cannot. |
| A timeout | Is refused as usual | Nothing is about to change. |
| `check` | Counts it as a letter | It is no fault of the wiring. |

## The report

The search that meets such a step hands it to `Blockages`, which keeps it while its items stay. Nothing is logged, since a new leader's search meets it again.

A refused put is reported too. That is a false alarm if the put was the bad one, but in its twin the buffer is blocked for good, and the promise is to say so. The report ends when a step takes the item, or another put suits the cell.

## `dead add`

| Option | Verdict |
|---|---|
| A change, like `dead retry` | It pauses the connector, and meets every rule of changes. |
| A new kind of record, with the call's id | It could always tell a repeat what happened, but needs level 3. A cluster at level 2 would have no way out. |
| An ordinary step at the item's own fragment, on condition of the item's id | Chosen. Every fragment of a region with an expression has a buffer for letters already. |

The id is a hash of the deployment, the holder, the item, and its number in the buffer. A cell has no numbers, so it keeps the id of the step that last changed it. Without that, a repeat would also set aside an equal item that had come since.
So one id covers a repeat, a failover, and an item that has changed since the operator looked. The letter's cause names the id, which is how a repeat learns that it was done. If a reader has taken the letter by then, the repeat is told only that the item has gone. So a call that has seen the item there, and then finds neither it nor its letter, ends as unknown and not as refused.

The end may be lent to another fragment. That needs no care, since a round that was planned on the item falls short like any other on a stale offer. The order does block the end until the rounds that hold it are over, or a stream of refused puts would keep it out.

## Steps that are too large

A search used to refuse at the first such candidate, though a router might offer a smaller one. It now tries the item's other candidates first. If none fires, it finds the large one again, since to keep it would keep its memory.

## `expect`

It is a filter with the condition `(TEST) ? true : {'expected': true}.unexpected`. A transformer would write the item anew, and would refuse nothing while its output is shut. A new primitive would need level 3.

## Tests

`BlameTest`, `SetAsideTest` and `BlockedItemsTest`. `AgreementTest` checks on random connectors that each letter's step fails with nine other partners too. `verify` accepts a letter only if none of its own partners gets the item through,
or the history has a `dead-add` of it. The simulator's operator sets random items aside among all its faults.

## The guesses that were tried

Up to release 0.5.0. At first the longest-waiting item went, and five puts with a misspelt field moved all five berths of a pool to `dead-letter`.

| Option | Verdict |
|---|---|
| The oldest item | The bug. |
| Always the put | One bad item in a buffer then has every put refused, for good. |
| Try each item with made-up partners | Not built. A branch clears a bad item, and a partner that cannot be made up condemns a good one. |
| Try the put with the next item of the buffer | Not built. A `fifo1` has none, and two bad items in a row block as before. |
| Find the operation that fails, and what its operands were made from | Kept. |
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

**A total's first item** went if a reader found a wrong type or a missing field in it. Three bugs lost good totals to that rule, and two wedges remained.

## Sending letters back

Mend the connector, and `dead retry CONNECTOR --all` moves each to the tail of its buffer, exactly once, also if a change has renamed that. One that fails again gets a new id.
`dead drop` drops letters. Both take ids or `--all`, and pause the connector as a change does, once for each MiB of letters.

A `delay`'s letter waits afresh, and that of a `join` or `jobs` returns to the output that gave it. One from `work` is only removed, since its job never left.
A letter stays if its buffer or cell is full or gone. The command then exits with 1.
