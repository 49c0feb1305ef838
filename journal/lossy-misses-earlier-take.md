# A step misses an earlier take and serves a later one (open)

**Found by** an independent model check of unreleased work, as its finding 31, and by an independent model tester who checked a record of clients'
requests (`faults/lossy_misses_earlier_take.py`).

**How it shows.** In `lossy(in, x) lossy(in, y)` over three shards, a put's share reaches x before x's take, and reaches y, which is far or paused, after a
take that was sent later. y gets the item and x does not. The put was sent before both takes.

**Cause.** Each fragment looks at its port when its share arrives, and a hold cannot keep a request from arriving.

**What was done.** The round's lease bounds the time between the two looks. It is now 50 ms on near routes, and no longer stays long after one stall.
The designs below were worked through, and none was built.

| Design | Trouble |
|---|---|
| After the votes, ask each empty port again, and give the step up if a take has come | It is exact. But with many readers that poll or think, a take comes in nearly every round trip, and no step ever commits. |
| The same, but commit anyway after a few tries | It multiplies a busy broadcast's latency, and is not exact there. |
| Serve only takes that came before the step was planned | A fragment knows that time only to within a round trip. An error one way is this bug, and the other way loses an item past a take that was sent before the put. |
| Ask again, give the item to the takes that have come, and repeat until a pass finds none | It is exact, and ends after one pass for each port at most, since a bound take is held. A logged share must then change, and later rounds must not bind a port that an earlier one left empty. This is the one to build. |

No design can be exact in a fixed number of passes without synchronised clocks: each port has a last look, and the last looks cannot be made to coincide.

**Test.** `OneInstantTest.withinItsLeaseADelayedShareStillServesANewerTake` and the script, both expected to fail.
