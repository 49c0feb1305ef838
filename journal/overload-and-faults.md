# Overload, and what the fault tests found

All figures are single runs on a 32-core machine that other work kept at a load average of 40 to 90.

## Overload must not cost leadership

**Problem.** `handoff.yaml --rate 150000` on three servers confined to three cores went through dozens of terms. The collector's log showed
young pauses of 0.2 to 1.2 s, against an election timeout of 0.5 s. After each failover every client sent its whole window again. With
256 MB heaps, two servers ran out of memory: waiting puts were limited for each connector, and there were 64 connectors.

**Wrong guess.** I looked first for heartbeats queued behind records. But the catalog's leader, which sends almost no records, fell at the
same instants as the others: the whole process stood still.

| Option | Verdict |
|---|---|
| A longer fixed timeout | Not tried. It would have to exceed 1.2 s, and every real failover would pay that. |
| Patience of five times the third-longest stall of the last 20 s (`Stalls`, 032ed0c) | Chosen. It takes the third-longest so that one SIGSTOP does not slow the next failover. Followers, leaders and connections all use it. |
| Rejecting puts past a budget for the server | Not tried. Clients send rejected puts again, which is more work when there is least time for it. |
| Not reading streams past that budget (`WaitingPuts`, 028d494) | Chosen. Its cost is that a held stream's `cancel` waits too. |
| A smaller young generation (`G1NewSizePercent=1`) | No gain: the longest pause was 420 ms against 478 ms, at 35,700 puts/s against 57,600. |

| Servers | Commit | Terms (4 is none lost) | Puts/s |
|---|---|---|---|
| 3 cores | f86e8cb | 46 | 32,600, with seconds of none |
| 3 cores | both changes | 7 | 37,300 |
| 3 cores | 2bcbde9 | 5 | 57,600 |
| 3 cores, offered only 70,000 | 2bcbde9 | 4 | 50,200 |
| 3 cores, patience capped at 1.3 s instead of 4, which had let partitions cost over 2 s | 9d4a2c9 | 4 | 44,800 |
| 8 cores, 256 MB heaps | f86e8cb | out of memory | 0 |
| 8 cores, 512 MB heaps | both changes | 4 | 72,100 |

The terms that remain at 37,300 were lost seconds after the load began, before stalls had recurred. Two things are still unbounded in sum: buffered
items and kept takes, which are limited for each connector only.

## The longest wait

`benchmarks/failover`, in milliseconds:

| Attempt | Kill | Return | Pause | Site cut |
|---|---|---|---|---|
| At first | 297 | 1,401 | 872 | 1,188 |
| The returning copy replays its log and runs a throwaway engine before it is handed the lead (86fb9fe) | 404 | 635 | 836 | 1,237 |
| A leader that hears no majority resigns after 600 ms, not 800 (2bcbde9) | 477 | 717 | 836 | 983 |
| The same again | 541 | 922 | 848 | 1,020 |

- The warm-up took 0.8 s, during which the old leader went on serving. What remains of a return is probably cold network code and some 130 clients
  that connect at once; it was not profiled.
- In a site cut the new leaders were elected 250 ms before the old ones resigned, and clients, which still reached the old ones, waited for that.
- A site cut is at the aim of 1 s, not safely under it. The next step would be a shorter election timeout, which would risk false failovers.

## Stalls at light load

Puts sometimes waited 0.2 to 0.6 s with no fault. In the 30-minute run (f86e8cb) the longest wait after the warm-up was 467 ms, with p99 38 ms.
For two minutes of it I logged safepoints and timed a sleep and an fsync beside it: the only wait over 150 ms met the script's own full
collection. In ten more minutes, waits of up to 305 ms came with no slow sleep or fsync, 10 of the 16 at those collections. Two other
causes are known: the first ten seconds of a cold server, and an idle client whose first put goes to a paused server and waits 400 ms to
suspect it. The rest is unexplained.

## Repairs

- **A full disk** now counts like silence (`Fitness`). Deleting the copies that moved away frees space, which would invite them back for ever,
  so the server is fit again only when free space and its own files together have grown.
- **A shard that never formed** is forced onto its two present copies, but only if nothing is deployed on it. Two empty logs alone would not
  prove that nothing was committed, since one disk may have been lost.
- **A lone seed with an empty disk** cannot be told from a new one while all others are down. It listened for 2 s, which was not
  enough: see `catalog.md`.

The fault tests themselves found no lost or doubled item.

## What each fault costs

| Fault | How many | Progress |
|---|---|---|
| A server crashes, loses power, pauses or is cut off, in one direction or both | Any | A shard runs while two copies do and reach each other. |
| A site is cut off | Any | The other two sites go on. So does a `durability: site` part inside the cut-off site. |
| The link between two servers or sites fails | Any | After about 3 s they talk through a third server that reaches both, until the link is back. |
| Messages are lost, delayed or repeated | Any | Resumes when they get through. |
| A disk comes back empty, old, torn or corrupted | One of a shard's three, until it has caught up | The other two go on. |
| A disk is nearly full | Any | Writers of the [largest backlogs](../docs/operations.md#disk-space) wait. Everything else goes on. |
| A disk is full, hangs, or fails a write, an fsync or a rename | Any | Its copies stop until it works again, or are made again elsewhere after `--replace-after`. |
| The time of day is wrong, or jumps | Any | Unaffected, though TLS refuses a certificate outside its dates. |
| The catalog has no leader | | Steps and failovers go on. Deploys and repairs wait. A shard whose copies all restart needs most of the catalog's servers. |
| A client dies | Any | Its outcomes are kept. Its waiting requests are withdrawn, at the latest by their timeout or [lease](../docs/promises.md#waiting). |
| Overload, slow readers, readers that never say `done` | Any | Items and outcomes go to [disk](../docs/operations.md#disk-space), the excess is [held back](../docs/limits.md#requests), and other connectors go on. |

A step whose vote is late, by 40 ms more than twice the usual time (300 ms for a server's first), is in doubt. It lets younger steps have its
reader meanwhile, and its writer keeps its place.

Three cases trade progress for safety or for throughput:

- **A port is in doubt if its shard fails over during a step across a cut**, until the shard that decides the step answers. Meanwhile its
  timeouts end as `unknown`. A step lasts until its end is saved, about 15 ms and a commit after its answers. For a put that follows
  another across a cut, it begins with the put's arrival, and is over after 50 ms if nothing comes of it.
- **A restarted copy cannot tell whether its disk is current**, so it asks the other two before it votes. While one is away, the other is enough after a planned
  stop. It is also enough after any number of crashes, if the absent copy had been away for 3 s and there is a [witness](../docs/operations.md#witnesses): a fourth server in reach or,
  if only the process has crashed, the copy's own machine. Otherwise the shard waits, as it does for all three after a power cut. `status` names the missing server.
- **Servers that keep stalling are more patient.** A leader is replaced after 0.4 s of silence. Once stalls of about 0.1 s recur, as under
  overload, that grows to five times their length, and 1.3 s at most, so a pause or a cut can then cost close to 2 s. It is back to 0.4 s
  within 20 s of calm. A killed process is noticed sooner, when its connections close.

- That a younger request never goes first after a failover which has used up nearly all of its 2 s. The new leader then runs before it has heard other shards, which takes two round trips.
- That a keyed buffer runs on a much smaller heap than its rows were let into. Its part then [sleeps](shelves.md#rows).
