# A restored shard revived a connector that had left it

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/restored_shard_revives_connector.py`).

**How it showed.** Moving the connector back to that shard gave its old items and destroyed the live ones: 7 of 10 lost, 2 doubled. A change of
placement did the same.

**Cause.** Shards looked only for missing parts. A move took any part of the deployment for the one that had arrived, and a port was found in the
oldest deployment of its name.

**Fix.** `Strays` compares a leader's parts with the catalog by deployment and number of moves, at the start of a term and each second, and freezes
those that were superseded. `Moves.expect` and `turnAway` compare the number of moves too. A part from an earlier stay, or one caught while it
arrived, counts as lost in `status`.

A backup from when the shard had other members waited for them for ever, or led alone, and `recover` refused it. `status` now asks for `recover`,
which accepts. The leader does not mend that by itself, since one with a stale view would undo a real move.

**Cost.** A frozen stray keeps its memory. It is erased only when the same deployment moves back, since a shard has one place for each.

**Tests.** `RestoreTest.anOldShardRevivesNoPartThatHasLeftIt` and `StraysTest`.
