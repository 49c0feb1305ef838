# A recovered shard still counted as unavailable

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `recover` from a copy that was fetching a snapshot's chunks, the shard served while `status` said that it waited for a chunk.

**Cause.** The copy remembered the lost leader's snapshot, which its shorter log would not reach for long. The fix of gathering shards had added that memory.

**Fix.** A recovery clears it.

**Tests.** `BacklogCopyTest`, `recovered_gatherer_stays_unavailable`.
