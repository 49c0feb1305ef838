# One connector's bug stopped its whole shard

**Found by** an independent model tester of cuts, with `sum_behind_cut_stops_shard`. Two shards' engines failed three times a second, and another connector there fell from 337 puts to 9.

**Cause.** That bug is fixed, but any other would have had the same reach. Nothing recorded whose work had thrown, so each new leader ran it again.

**Fix.** [The part is halted](../halted-parts.md).

**Tests.** `HaltsTest` plants a bug in one of two connectors of a shard. `HaltTest` halts a part at every moment of a round, and changes its connector.
No script shows it, since no input is known that breaks an engine.
