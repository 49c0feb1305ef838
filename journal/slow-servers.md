# A slow server gives up its leads

**Problem.** In 0.3.0 a leader with a slow link or a starved process raised p99 by 8 to 100 times. One that clients could not reach stopped its connectors. It kept the lead, and `status` said Healthy.
The failure detector takes any byte as health, and the balancer relieves only load.

**Design.** [The rules](../docs/internals/slow-servers.md) are in the manual.

| Choice | Rejected | Why |
|---|---|---|
| Each server judges itself, from its peers' reports. | The catalog's leader judges all. | That may be the slow one. In five of the runs it was. |
| Peers measure its links, against each link's quickest. | Its own measurements. | After a restart it has no history, and takes the slow link for distance. |
| A probe with each heartbeat. | The waits that `Vitals` sees. | On a busy link any byte ends those, however late it is. |
| A complaint is the `lost_leader` that libraries already send. | A new field. | No library changes. |
| Ten calm seconds restore it. | Thirty. | Disk, links and processor are still measured while it follows. The way to clients is not, so that [waits for a visit or a minute](bugs/hidden-server-leads-again.md). |

| Older mechanism | Fate | Why |
|---|---|---|
| A Raft leader resigned after 1 s of a stalled disk. | Deleted | It was kept at first because the judge ran on the steward's thread, which hangs with the disk. The judge now has its own. A leader that has 32 MB unsaved stops committing for about 1 s longer. |
| `Speeds` and its watch for stalls | Kept | They weigh capacity for the balancer. A server that is stopped for 50 ms in each 100 is never 50 ms late, and [they relieve it](balancing.md). |
| `Fitness` | Kept | It decides on copies, not leads. |
| `Stalls` | Kept | It keeps even overload from causing failovers. |

## False demotions

`faults/progress/even_overload_demotes_nobody.py` puts three servers, four busy processes and 20,000 puts a second on two cores. A scratch build logged each spell of suspicion. One of 2.5 s demoted then, and none did.

| A delay is compared with | Load lasted | Spells | Longest |
|---|---|---|---|
| The peers' last second | 120 s | 34 | 2.4 s |
| The same, replayed from recorded probes | 150 s | 26 | 1.5 s |
| The 70th, 80th, 90th percentile of their last 10 s, on that record | | 6, 3, 2 | 1.0 s |
| The 95th of their last 30 s, on that record | | 0 | |
| The 90th of 10 s, live, at a load average of 190 | 200 s | 5 | 2.0 s |

The first guess was wrong: overloaded servers are late in turns, so in any one second the others may look calm. The longest window would let one hiccup hide a fault for half a minute.
In four of the last five spells the peers were over 250 ms late themselves, so peers that are over 100 ms late now accuse nobody. That leaves one spell, of 1.1 s.

The first rule once demoted a server during `NetworkFaultsTest` on crowded cores. It also restored one whose link was still thin, since echoes and reports that did not come passed for calm.

## Runs

Three servers shared four cores with other work, at a load average of 70 to 190 on 32 cores. Calm p99 ranged from 9 ms to 17 s, so only the first row's ratios mean much.
The times are when a polling `status` first showed the leads gone. The ratios are of p99 from 15 s on. No run had a violation.

| Fault | Rules | Puts a second | Leads gone | p99 against calm |
|---|---|---|---|---|
| Runs 40 ms in 200 | First | 200 | 4.1 s, by the log | 0.8 to 1.0 |
| Round trip +200 ms | First, lasting 3 s | 500 | 6.9 s | 1.3 to 3.4: failed |
| The same | All but the 100 ms | 200 | 5.3 s | 0.6 to 0.8 |
| The same, with a restart | First | 200 | Never returned to it | 0.6 to 0.7 |
| 1 MB/s | First | 500 | 12.2 s, and came back once | Not read |
| The same | Final | 500 | 9.9 s | 0.3 |
| fsync 150 ms | First, lasting 3 s | 500 | 4.5 s | Under 0.4 |
| The same | Final | 500 | 5.3 s | 1.4 to 2.0 |
| Hidden from clients | First, lasting 3 s | 500 | 4.1 s | Under 0.3 |
| The same | All but the 100 ms | 200 | 3.5 s | 2.8 to 4.1: failed, while a sound server fell silent for seconds |
| The same | Final | 500 | 3.4 s | 0.1 to 0.3 |

One more run of the first fault did not begin, since the chosen server led nothing after the warm-up. Its logs were lost, so a false demotion is not ruled out.

## A thin link

It took 10 s, and the guess was that a lagging copy should count as delay. A trace showed something else. The queue grew on one of the two connections, to 200 ms within 2 s.
The other hovered at 51 to 70 ms against a threshold of 57, and each dip began the 2.5 s afresh.

| Change | Why |
|---|---|
| Most peers must see 20 ms, and their mean must be 50 ms worse. | The second peer only has to show at which end the fault lies. |
| A report lasts while its sender is heard, and the server's own timing of that link can raise it. | Reports wait in the same queue. |
| Peers tell `status` of a server that they hear late, and of its verdict. | Its own answer takes over a second, so it passed for down. |
| A slow leader whose every link is 400 ms late closes them. | Its resignation would wait behind the queue. |
| A symptom must last 2 s. | With 2.5 s, handovers were seen after 4.2 to 4.7 s. Three minutes of overload had five spells, the longest of 0.8 s. |

## Two more false demotions

- A server that had just restarted was once called slow. That was not reproduced. Catching up fills its links and its disk, and compiling makes it late, so both are now excused while it leads nothing.
- A healthy leader was called hidden after its only client had failed and left. The complaints outlived the client by 2.5 s, which was just long enough for 2 s without a visit. They now count for 0.5 s.

## Runs with these rules

Each is one run on four cores, at a load average of 55 to 100. The ratios are of p99 from 10 s on. They are under 1, probably since the calm p99 is measured on servers that are still compiling,
so they would not show a small cost.

| Fault | A symptom lasts | Named and replaced | p99 against calm |
|---|---|---|---|
| 1 MB/s | 2.5 s | 4.2 s | 0.4 |
| 300 KB/s | 2.5 s | 4.7 s | 0.3 to 0.4 |
| Runs 40 ms in 200 | 2.5 s | 4.3 s | 0.6 to 0.7 |
| Hidden from clients | 2 s | 3.5 s | 0.2 to 0.4 |

Thirty minutes of even overload **demoted one server**: `even_overload_demotes_nobody.py --seconds 1800`. It completed 19,895 of 20,000 puts a second, with a usual p99 of 182 ms and no violation.
The demotion came after 25 minutes, while two more clusters and six clients ran on those two cores and two others. The server answered 868 ms late, and its peers 87 ms. The run has not been repeated on cores of its own.

## What remains

- No slow server has been tried among more than three.
- A leader that fills its links with its own traffic may be demoted, and its successor next. [Even overload can still demote](bugs/healthy-server-is-called-slow.md) too.
- A local gRPC probe more often than every 2 s hides that clients miss a server, and its clients are then [relayed](relayed-streams.md).
- The balancer treats a demoted server like a silent one, so it moves nothing to shards with a copy there.
