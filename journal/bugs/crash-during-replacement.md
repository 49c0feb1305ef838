# A crash while a copy was being remade stopped the shard

**Found by** an independent model tester of replication (`faults/progress/crash_during_replacement.py`).

**How it showed.** One copy's server was dead for good. While its replacement caught up, the leader crashed and restarted with its disk. It waited for the dead server until `recover`.

**Cause.** The [promise](../two-copies-serve.md) that stands in for the absent copy was off for the whole catch-up, in four ways:

- The leader paired only with exactly two followers, and the newcomer was a third.
- The newcomer's first reply revoked the leader's promise.
- The newcomer is often the witness, and always with four servers. Once it ran a copy, it held promises only by a partner's rule: after it had caught up.
- The joint entry made the partner forget the promise, though the gate still needs the dead server until the change is committed.

**Fix.** The leader counts members, not followers. It hears a newcomer catch up without revoking, since that one counts for nothing yet. During the change it ignores the newcomer, since the pair is a
majority of the old members and of the new. A promise applies while both of the pair are among three members. A server witnesses whether or not it runs a copy.

**Cost.** The newcomer's replies are ignored for the two commits of the change.

**Tests.** `PairingTest`. The Raft simulator has a new invariant, `PROMISES_ARE_KEPT`, which fails at the first vouching for a broken promise. Before, it took two more faults to show one.
In seed 7738 it found a stopping copy that acknowledged a snapshot to a leader other than its partner. That could lose nothing, since a snapshot is committed, but the copy no longer does it.
