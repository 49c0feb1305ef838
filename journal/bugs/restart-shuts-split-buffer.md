# A failover shuts a split buffer that has places

**Fixed in 0.4.0** by [the saved credit and its evidence](../neighbours-as-evidence.md). Found by an independent model tester of restores. Release 0.2.0 has it too.

**How it shows.** A buffer's reading end is on a shard that is out of reach. Puts go on completing, until the writing end's shard fails over or restarts.
From then on all are refused, with three of six places free, until the other shard is back. That breaks promise 5: the step waits for a part that it does not need. No item is lost.

**Cause.** The writing half keeps its credit only in memory. It cannot work that out, since it does not know how many items the reader has taken.

**An attempt that was undone** (21632522). The writing half logged each new credit, so that a new leader filled the free places before it had heard the reading half.
That passed the tests below. But a saved credit is wrong once either shard has been put back from a backup, and the writing half cannot tell that from a failover until the halves talk.
Meanwhile it [acknowledged puts that were never delivered, or overfilled the buffer](restored-buffer-swallows-puts.md). That is worse than a wait.

**Not tried.** Using the saved credit only after the link has been down for a second. The loss would remain whenever the other shard starts later than that.

**Tests.** `faults/progress/restart_shuts_split_buffer.py`, also with `--fault restart`, and `SplitBufferTest.itFillsTheFreePlacesAndNoMore` failed until then.
