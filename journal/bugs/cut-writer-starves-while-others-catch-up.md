# A cut connector starves while others catch up

A model that measured 0.6.0 near its peak found it. After a stop of 3 s, the hottest `clearance` completed 4,500 to 10,000 of its 38,000 puts a second for 15 s, while its coordinator had nothing to plan.

The Java library halved a writer's puts in flight whenever answers came 100 ms late. Uncut writers that were behind filled the shards' logs to about that delay, and a cut put waits for several commits. So its writer fell to 910 puts for each round trip, and stayed there.

A response now says how far steps have come, and the limit shrinks only if the writer's own puts wait for steps. A shard also keeps backlogs out of its log. [Flow control](../flow-control.md) has the designs and their figures.
`FlightTest.slowVotesAndCommitsDoNotHoldAWriterBackButItsOwnQueueDoes` and `BulkTest` have the cases. A Java library of 0.6.0 still has the old rule, and gains only from the shorter commits.

**Area:** progress
