# A queue that `recover` had mended never got its items

**Found by** the [cluster simulator](../cluster-simulator.md), in one of its first 500 seeds with disasters.

**How it showed.** A shard was put back to before a change, and `recover --all` gave it an empty reading half of a queue between two shards. The queue stood still for good.
`status` said to recover the shard that had just been recovered.

**Cause.** A reading half learns that it is behind from the writing half's greeting. The replaced part had kept the link up, so that greeting came before the new part, and was dropped.

**Fix.** A writing half that hears a credit from behind says where it stands, once.

**Test.** `SplitBufferTest.aReadingHalfThatIsMadeAfreshOnALinkThatIsUpGetsTheLaterItems`.

**Area:** no_silent_loss
