# A `jobs` that was never empty refused every edit behind it

**Found by** an independent model tester of changes (`busy_jobs_refuse_every_edit`).

**How it showed.** A filter before a `jobs`, `join` or `delay` was edited while that held an item. From then on an edit behind it was refused, long after the item had left.

**Cause.** A fifo's numbers tell when the items from before a change have gone. A keyed buffer reported none, so all that it held counted as old.

**Fix.** Its stock has a `Span`: the number of its oldest item, job or group, and of the next. These numbers existed, and a change already kept them. A mark of 0, as release 0.4.0 writes it, still covers everything. That release ignores the new field.

**What is left.** A finished job or group has no number while it waits at an output, and rows on shelves are not read for a count. The buffer then reports no span (`--backlog`).

**Tests.** That script, `KeyedNumbersTest`, and `PartwayItemsTest.aKeyedBufferStopsAnEditOnlyWhileItMayHaveOlderItems`.
