# A step missed an earlier take and served a later one

**Found by** an independent model check of unreleased work, as its finding 31, and by an independent model tester who checked a record of clients'
requests (`faults/faithful/lossy_misses_earlier_take.py`).

**How it showed.** In `lossy(in, x) lossy(in, y)` over three shards, a put's share reached x before x's take, and reached y, which was far or paused, after a
take that was sent later. y got the item and x did not. Three relatives were found by reading: a low item passed a high put and reached a newer take; a
coordinator bound a newer take of its own; and a step missed a take older than one that the step before it served.

**Cause.** Each fragment looked at its port when its share arrived, and a hold cannot keep a request from arriving. A lease only bounded the time between the looks.

**Fix.** The lease is gone. Fragments with an absence look again until each was last asked after anything changed at another
([architecture](../../docs/internals/rounds.md#one-instant)). No clocks are compared. One duration, halved, lets a round over quiet ports skip the second look.

| Design | Verdict |
|---|---|
| Ask again, and give the step up if a request has come | Used for runs of steps. Alone, it never commits among many readers whose takes expire. |
| Ask again, and give the item to the takes that have come | Used for one step that goes alone after a run has failed. A run cannot, since later rounds may have bound the port's next take. |
| Commit anyway after a few tries | Not exact. |
| Serve only takes that came before the step was planned | A fragment knows that time only to within a round trip. |
| Keep other steps from a coordinator's own sink while it asks again | Built and dropped: the takes still expired. It now holds them. |

**Tests.** Four cases of `OneInstantTest` fail without the fix. The simulator had excused a round for its lease, and now holds every step to every saved request:
6 of 3,000 seeds fail without the fix. The patches `never-look-again` and `look-before-earlier-round` plant it.

**Cost.** Only regions that are cut and rely on an absence pay. Puts completed in the scripted simulator, with shards 30 ms apart:

| Workload | Before | After |
|---|---|---|
| Two lossy readers on two shards, both idle or both keeping up | | No second look |
| One of them sends a take every 10 ms; 100 puts open; 3 s | 8,500 | 4,202 |
| Both do | 8,500 | 292 |
| 16 readers on 16 shards poll with timeouts of 0 to 15 ms; 4 puts open; 5 s | 568 | 16 to 20, none over 0.4 s apart |
| A writer with a far `lossy` shares its sink with a busy local writer; 3 s | 85 | 29 |

On busy real servers, an independent model tester put 221 items in 4 s through a `sync` beside two `lossy` monitors 20 ms away, against 5,200 with 0.2.0.
[Filters behind the `lossy`](polling-readers-stall-filtered-broadcast.md) made it worse. Their fix leaves this case as it was: 43 to 142 items in 4 s in the scripted
simulator both before and after, and 262 in 12 s on a heavily loaded machine.

The third row cannot be helped without synchronised clocks. A loss at both ports needs an instant at which both lacked a take, and takes that
interleave more finely than a round trip hide every such instant.

**Requests that dodge every look.** A request that comes and goes between two looks leaves nothing to serve or hold. At first it made the others look again
only four times in a round, so requests on two shards that overlapped throughout and all ended unserved were passed over. Now a round never commits on such a look.
To keep it moving, the port lingers: its requests outstay their timeouts by 200 ms, so the next look finds and binds them. Binding at arrival would be wrong, since the
coordinator may already have decided. A timeout of 0 is no change, since such a request is never saved.
`OneInstantTest.takesThatDodgeEveryLookAreNotPassedOver` fails without this. The 16 pollers above now let 23 to 42 puts through.
Clients on two shards that close or cancel every request between two looks can put a step off for as long as they keep that up.
