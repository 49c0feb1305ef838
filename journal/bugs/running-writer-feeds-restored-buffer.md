# A split buffer went on acknowledging puts after its reading half was put back

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/running_writer_feeds_restored_buffer.py`).

**How it showed.** Every copy of the reading half's shard was put back from a backup, while the writing half's leader ran on. `status` named the connector. Then 50 of 50 puts were acknowledged, and none was delivered.

**Cause.** The writing half saw that the halves disagreed, and kept the places that it had been granted before.

**Fix.** It gives them up. The next credit that agrees brings them back, as when a deposed leader had spoken.

**Test.** `SplitBufferTest.norDoesOneThatRanOnWhileTheReadingHalfWasPutBack` fails without the fix.

**Limit.** Until the halves have talked, the writing half cannot tell a restore from an outage. What it accepts meanwhile is lost with the restore, and `undeploy --force` counts it.
That breaks no promise, since [none covers](../../docs/promises.md#what-is-not-promised) a shard of which two copies lose data.

**Since 0.4.0** what it accepts meanwhile is [delivered after `recover`](../neighbours-as-evidence.md).
