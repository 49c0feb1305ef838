# Items that grew stopped their connector at twice its limit

**Found by** the author of [the rule for limits](../limits-stop-new-work.md), who left it open. In a loop that made each of 100 items 100 KB large, 2 came out.

**Cause.** At twice `--max-bytes` and 8 MiB, every long buffer closed to all steps. That is harmless if a reader can shorten the buffer. In a loop, or before a
channel that waits for a partner, only the closed step could.

**Still open.** Raise the limit, or purge the buffer.

**Tried and undone.** The ceiling spared each buffer that leads to a long one, itself included, or to a `join` or a channel that combines items. All 100 items came out, but
[the limit no longer bounded a loop that multiplies its items](growing-loop-ignores-max-bytes.md). No rule can tell such a loop from one that is about to end, and a full disk harms other connectors too.

**Why no schedule helps.** In the test's loop, the first grown item comes round only after all 100 have grown, since the buffer keeps their order. In its pairing, 99 must be stored before the partner is reached.
So every run that delivers an item holds 10 MB first, and more items make that any size. A connector can be bounded or always drain, and the bound was kept.

**Not chosen.** A buffer in a loop could keep the number of items that it has at the ceiling, whatever their size. That would drain both loops and still stop one that multiplies. But each item could grow to 1 MiB,
so a limit of 1 MiB would allow gigabytes, and the pairing would still stop.

**Test.** `TinyLimitsTest.itemsThatGrowAreNotHeldBackWhereNoReaderCouldHelp` is expected to fail, with a loop, a loop through a delay, and a pairing.

**Checked** by a model that did not write it, by reading. Once the puts are acknowledged, no schedule both bounds and drains every connector. But only the disk forces a bound:
the interface has `--max-bytes` hold writers back, and the ceiling at twice that is a choice. So a partial fix is left to try. Let a step that adds no item pass the ceiling, in a loop or not, until the disk's reserve.
That should drain all three cases and still stop a loop that multiplies. Its cost is the one above: enlarged items could far exceed the limit.

**Area:** progress
