# Fair turns

## The problem

A turn was bounded in steps, not in time. At 080e06c, ten costly filters kept a plain queue on their shard waiting for 14 s, and a join
with 1,200 waiting writers for over 43 s. A step with 1,001 parties, offered 1,000 times a second, completed nothing for seconds on end.
And each link judged silence by a timer of its own, so a stall of 600 ms tore down every tree.

## A long search

| Option | Verdict |
|---|---|
| A time limit between steps | Needed, but not enough. One step can evaluate any number of expressions, each for up to a few hundred milliseconds. |
| Suspend the search, and resume it next turn | Rejected on paper. The judge's searches are nested in the main one, an expression cannot be suspended, and each new request would void the work. |
| Start again each turn, with the expressions' results kept | Rejected on paper. Replaying 200,000 dead ends takes longer than a turn. |
| Search a snapshot on another thread, and check the step | Chosen: 3b0fe9f. |

The check is the one that a participant makes of a step found in stale offers: the uses and the reasons must be as they were. The engine
still has no thread. It hands its host a job, which the simulator runs a few simulated milliseconds later. One simulated machine in eight
makes every search so: 200 seeds made 9,187 such searches, and 45 were out of date.

Time is read from a clock that the host passes in. Counting work was rejected on paper, since a unit costs a hundred times more in cold code.
Work only decides when to read the clock, so a short search never does.

A request whose timeout has passed waits up to 100 ms more if its region has had no time to look at it. Otherwise a put with a timeout
of 0 could never complete at a costly connector.

| Longest wait of a neighbour's put, on a busy 32-core machine | 080e06c | 3b0fe9f |
|---|---|---|
| Beside ten costly filters and 4,000 puts | 14 s | 69 ms |
| Beside a join with 1,200 writers, from the writers' own Python process | Over 43 s | 492 to 926 ms |
| The same, from a process of its own | | 30 to 70 ms, and 24 to 66 beside a plain barrier |

The engine alone takes 2.8 to 3.2 µs for a put through a filter and three buffers, against 2.7 to 3.2 before.

Building a region's automaton, which compiles its expressions, still happens within a turn, and so does applying one very wide step.

## The join

It was slow for three reasons. The guard ran only on whole triples, so one writer met 160,000 of them. Each was a call of the CEL library.
And finding a port's n-th client walked n links. Now a conjunct such as `a.id == b.id` is judged as soon as both inputs flow, without the
library, and the input that it names is sought next. The limit of 200,000 dead ends also applied to a whole port, though the manual said
one writer; it is now counted for each.

Deriving `a.id == c.id` from the other two was rejected: it would change when an unreadable `b` is refused.

## The wide step

Rounds were bounded in steps and bytes: 16,384 steps in flight, which for this connector is 16 million holds. They are now bounded in
holds too.

| `spray` at 1,000 on 12 servers, one busy 32-core machine, one run each | Puts a second | Seconds with none | Unknown |
|---|---|---|---|
| 7d5ab8c | 288 | 11 of 20 | 16,951 |
| With bounded holds and turns, at nine times the machine's load | 590 | 0 of 15 | 0 |

Later, one cluster at 3b0fe9f was offered 300, 1,000 and 4,000 in turn, and completed 296, 876 and 734. No round was aborted, no link lost
and no leader changed. The machine was too busy to tell whether the last drop is real.

## Links

A link asks its host about a peer once three heartbeats have gone unanswered, and the host asks the servers' one failure detector. Heartbeats
stay, since they open sessions, reveal a lost frame and give the detector something to wait for. They are counted as they are sent, so a
stalled engine suspects nobody.

Offers were split only at 2 MiB of items, and a new session sent all of them at once: 64 MiB for each connector, which is what the receiver's
inbox holds before it drops frames. Sketches and cells now count too, and a link has a window of 8 MiB.

## Sharing a shard's time

A turn fires for about 2 ms, and another follows at once if work is left.

| Rule | Why |
|---|---|
| Each connector gets a slice of 0.5 ms. One that uses it up waits behind those that did not. | A quiet connector is served in the next turn, however many are busy. |
| Busy connectors together get as long as all other work takes, up to 10 ms a turn. | With one slice each turn, [they starved](bugs/busy-connector-starves-on-full-thread.md). |
| A search that outlasts a turn starts again on another thread, on a snapshot of the ends. Its step fires if its uses and reasons are unchanged. | Costly expressions and large joins delay only their own region. |
| Such searches share half of the cores, and a connector gets one core on each shard. `why` runs there too. | They cannot crowd out the loop. |
| A coordinator has about 131,000 holds in flight at most, and 16,000 in a round. | Under overload, requests wait at their ports and rounds stay short. |
| An offer ends after 1 MiB, and items are offered only while a link has under 8 MiB of offers unread. | A new session cannot overflow its receiver. |
| A link's session ends at a lost frame, a new leader, or when the failure detector suspects the peer's server. | A stall or a slow frame tears down no tree. |
