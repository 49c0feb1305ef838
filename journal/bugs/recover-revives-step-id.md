# `recover` brought back a step whose id another had got

**Found by** the cluster simulator, seed 100332 at d0d370b7.

**How it showed.** A leader was cut off, and fired a step that never committed. Its successor gave the same id to another step, and was then lost with the third copy.
`recover` went on from the first leader's disk, which committed that step. Two clients held one id.

**Cause.** Each leader drew its ids from the end of the last reservation in its log, and both had the same. The [skip at a fork](../lost-histories.md#step-ids) comes too late for records that are in the log already.

**Fix.** A reservation's end tells its term, in its low ten bits. A leader passes over one reservation for each term since then, so it clears whatever those in between drew in vain. No format changes.
That holds for up to 1,023 terms without a step, and a million steps that never commit. A failover now uses two million of a shard's 7 x 10^13 ids, where it used one.

| Weighed | Why not |
|---|---|
| Fire nothing until the reservation has committed | Each failover would take a commit longer. |
| A random gap | A successor that lands lower runs into the ids later. |
| A gap in proportion to the term | Each `recover` adds 10,000 terms, after which the ids would last for 7,000 elections. |

**Test.** `JournalTest`.

**Area:** operations
