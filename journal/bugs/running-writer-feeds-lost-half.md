# A split buffer acknowledges puts after its reading half is gone altogether

**Fixed in 0.4.0** by [a notice from the shard that lacks the part](../neighbours-as-evidence.md). Found by an independent model tester of [the fix for halves that disagree](running-writer-feeds-restored-buffer.md). Release 0.2.0 has it too.

**How it shows.** The reading half's shard is put back to before the deploy, or `recover` starts it empty. `status` names the connector, yet 50 of 50 later puts are acknowledged and never delivered.
`undeploy --force` counts them.

**Cause.** No half is left to disagree. The writing half hears nothing, as in an outage, and keeps its places.

**A failed attempt.** The writing half gave up its places whenever it greeted a new leader of the other shard. A put with a timeout of 0 was then refused in an ordinary failover, beside free places
(`SplitBufferTest.butItKeepsItsPlacesWhileTheReadingHalfFailsOver`). That is far more common than this loss.

**Not built in 0.3.0.** The shard that knows of the loss could answer for the missing half. That needs a new message, which must never be sent for a part that is only still to be installed or to arrive.

**Test.** `running_writer_feeds_restored_buffer --way older` and `--way recover`.
