# A move broke the target's shard without end

**Found by** three models that tested 0.6.0, with `move_breaks_target_shard` and `moved_jobs_never_runs_again`. The move of a `jobs` or a `mailbox` made the target's engine throw up to six times a second.
No command ended that. After a crash just behind the seal, the connector never ran again.

**Cause.** The target weighed the arriving part with `Stocks.count`, which also reads each queue's first entry. A piece could end between a queue and that entry.
A move's work had no owner, so nothing was halted, and each new leader got the same pieces.

**Fix.**

| What | How |
|---|---|
| Nothing reads half a part | The target only adds up sizes. `Stocks` refuses a part that is still filling. |
| Every exception has a culprit | Moves, orders and the work that a question puts off run for their part. |
| A piece that cannot be applied | The target reports the bug, drops the copy, and asks the source to keep the part. Its shard goes on. |
| A part that is halted in its move | It stays at the source. If it has left already, it arrives halted, with all that it holds. |
| An order that throws at a halted part | It fails alone, if it has written nothing. So does every question. |
| A target of 0.6.0 | A source ends no piece at an empty queue. |

A cluster that 0.6.0 left in the loop finishes the move on this release, before or after the seal (`--release`).

**What remains.** If another bug kept a sealed part's copy from ever being applied, that connector would wait, whole, for a release with the fix. Its neighbours would go on.

**Tests.** `MoveTest`, `PackingTest`. **Costs.** None.
