# Flow control

## The problem

After a stop of 3 s, cut connectors completed a fraction of their rate while the others caught up. `Flight` had halved their writers' windows to 910 puts, for a delay that others caused.
Probes on nine cores showed where that delay was: commits went from 10 ms to 60 to 130, with 2 to 5 MB uncommitted on each shard, while a task waited only 3 to 7 ms for the loop.

## The choice

A shard keeps its log short with `BulkWindow`, and a writer counts only its puts' wait for a step. [The manual](../docs/internals/flow-control.md) has the rules.
