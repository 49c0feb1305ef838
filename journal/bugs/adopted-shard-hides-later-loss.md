# An adopted shard hid a later loss

**How it showed.** A cluster was adopted. Later a buffer's reading half got items while its third copy was down, and the other two lost their files.
All 4 items that it held were gone, and `status` said Healthy. Without the adoption, the writing half's evidence stopped the shard.

**Cause.** An operator's word covered every rollback of the shard until the connector next changed. `adopt` gives that word for all shards.

**First fix.** For a neighbour's evidence, a server honours only a word that was given since it started. Putting files back takes a restart.
If it restarts before the neighbours have agreed, the shard stops again, which loses nothing.

**Second fix.** That missed a third copy whose server never restarted. [Evidence now names its recovery](../evidence-names-its-recovery.md).

**Tests.** `AdoptTest.anAdoptionAcceptsNoLaterRollback` and `faults/no_silent_loss/adopted_shard_hides_later_loss.py`.
