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
