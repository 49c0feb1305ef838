# After a shard was put back, a split buffer acknowledged puts that it never delivered

**Found by** an independent model tester of [the saved credit](restart-shuts-split-buffer.md), which caused it. No release has it.

**How it showed.** A `fifo<3>` had its ends on two shards, and every copy of one was put back from a backup. Puts that came as the servers started were acknowledged and never delivered,
whichever half was put back. If it was the writing half, `undeploy --force` did not even count them. If the reading half came back full, the buffer held five items, and `status` was healthy.
That breaks promises 2 and 3, for puts that came after the restore.

**Cause.** A new leader of the writing half trusted the credit in its log, and gave it up only when the halves first talked and disagreed.

**Fix.** The saved credit is undone, with its effect in format 4. A new leader has no places until it has heard the reading half.

**Cost.** The wait that the saved credit had mended is back, and was a known issue.

**Tests.** `SplitBufferTest.oneFromABackupAcknowledgesNoPutThatItCannotDeliver`; `faults/no_silent_loss/restored_buffer_swallows_puts.py`, also with `--end out` and `--way overfill`.

**Since 0.4.0** the credit is saved again. The shard that was put back stops, and [after `recover` those puts are delivered](../neighbours-as-evidence.md).
