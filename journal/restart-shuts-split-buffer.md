# A failover shut a split buffer that had places

**Found by** an independent model tester of restores. Release 0.2.0 has it too.

**How it showed.** A buffer's reading end was on a shard that was out of reach. Puts went on completing, until the writing end's shard failed over or restarted.
From then on all were refused, with three of six places free. That breaks promise 5: the step waited for a part that it did not need.

**Cause.** The writing half kept its credit only in memory. It cannot work that out, since it does not know how many items the reader has taken.

**Fix.** It logs each new credit (`Effect.Credit`). The reading half grants only places that it has saved as free, and a new deployment starts with no credit, so no buffer is overfilled.

That alone would have hidden a loss. A writing half that is put back from a backup gives its new items numbers that the reading half already has, and would then drop them
as delivered. So the effect also says how far items may have been sent, which advances only while the halves agree. A half that finds them out of step gives up its credit, and `status` names the connector as before.

**Tests.** `SplitBufferTest`; `faults/restart_shuts_split_buffer.py`, also with `--fault restart`.

**Cost.** Format 4 has one more effect, of a few bytes for each buffer in a turn that uses it. A take that frees a place makes the writing end's shard log a record, unless another comes within 15 ms.
After a shard is put back from a backup, puts can complete before the halves have talked. If they disagree, those items are lost with the connector's others.

**Limits.** The writing half knows only of places that it was told of, and saves them within 15 ms and a commit. Folders of earlier releases have no credit until the halves first talk.
