# Where a takeover's time goes

**Problem.** When the hottest leader is killed, no put should wait over 250 ms, or 350 if its connector is cut. [The election](failover.md) was already short, and puts still waited 290 to 590.

`benchmarks/takeover` runs one hot connector on three fresh servers of two cores each, with TLS and round trips of 4, 10 and 12 ms. The successor has never led it. Unless a row says otherwise, four such clusters ran
side by side on 32 quiet cores, old and new in turn, in builds that logged each stage. Times are in ms.

## The timeline

The time since the kill at which each stage ends, as the median of three runs. The floor counts only the round trips of 12 ms between the survivors.

| Stage | Floor | `hot` at 52,000: before | After | Floor, cut | `hot-cut` at 33,000: before | After |
|---|--:|--:|--:|--:|--:|--:|
| The sockets close, once the kernel has freed the heap | 2 | 33 | 34 | 2 | 35 | 39 |
| The election is won: pre-vote and vote | 26 | 72 | 76 | 26 | 81 | 78 |
| The engine leads: the term's first commit | 38 | 110 | 100 | 38 | 119 | 113 |
| The writer's stream is open | 38 | 152 | 123 | 38 | 168 | 123 |
| Repeats that had been settled are answered | 50 | | 206 | 50 | 272 | 184 |
| The tree is mended: links, standings and offers | | | | 62 | 289 | 216 |
| The first round is sent | | | | 62 | 416 | 217 |
| It is decided | | | | 74 | 453 | 266 |
| New steps are answered | 50 | 304 | 256 | 86 | 501 | 314 |
| **The longest wait** | | **332, 287, 336** | **248, 221, 268** | | **586, 545, 477** | **303, 344, 332** |

The backlog is gone 100 to 200 ms later. A successor that has led the connector before took 110 ms, on four shared cores, from its engine's start to new steps of `hot-cut`, where a fresh one took 380. So most of the excess was work that is done for the first time.

## What was kept

The first four were timed only together. Their shares are read from the timeline.

| Change | Cause | Gain |
|---|---|---|
| A follower compiles its fragments' expressions, and keeps them. | Its rehearsal built no automaton for a fragment that waits for neighbours. The first turn that planned took 128 to 148 ms. | 130, if cut |
| A stream that goes on from an earlier one opens without a commit, if its part has nothing unsaved. | A client repeats nothing before `opened`, which waited for an empty record. | 20 to 40 |
| The drill's engines fail over, with repeats. | A takeover caused 295 deoptimisations, and the compiler then took 40% of the successor's processor time. | With the next row, 45 to 60 |
| The balancer rests for a second before its first review. | The killed server also led the catalog, and that cold code ran beside the takeover. | |
| An absent rival's partners are found only when a step needs them. | A root that lost a neighbour listed every step of each region. With a third of `tenfold` that was 154 of its loop's 1,000 ms in a profile. | Those 154 ms of processor time |

The drill has since been given backlogs too, since a profile showed that the branches for large repeats were still missing.
With all five, three more kills cost `hot` 252, 297 and 212, and `hot-cut` 307, 257 and 285. A pause cost `hot-cut` 614, 618 and 668. So **`hot` still misses 250** in three runs of six.

## What was dropped

| Design | Longest wait | Why not |
|---|---|---|
| No speculation in the compiler (`PerMethodTrapLimit=0`) | `hot-cut`: 268, 293, 287 against 303, 344, 332 | It would change all compiled code for good, to gain 45 once. What that costs a put was not measured. It was [adopted later](no-speculation.md). |
| Compiler threads at nice 10 | `hot-cut`: 281, 305, 293 against the same | On two busy cores the compiler would get a tenth of its share, which should lengthen a cold start under load. That was not measured. |
| [Repeats go to the likeliest successor during the election](attempts/repeats-during-the-election.patch) | `hot`: 199, 213, 223 against 252, 297, 212, side by side | **It won, and is not finished.** On four shared cores its gain had been lost in the noise. It has no tests, and no simulator runs a gRPC stream or the Java library. The time for which a successor holds a repeat is missing from that one's timeout and age. |
| [Repeats start slowly](attempts/repeats-start-slowly.patch), so that the oldest are answered first | `hot` on four shared cores: 305, 340 against 307, 332 | The first answers came 15 to 30 ms sooner, and later puts waited longer than those had. |

**Wrong guesses.** That the time after the streams were open went into mending the tree: most was the one turn that compiled expressions. And that the failure detector's patience grows at peak: in the logs of two runs on 80 machines, silent leaders were given up after 401 to 484 ms.

## A crowd

`tenfold` at 120,000 on nine servers and 32 cores **misses its 500**. In turn, after 39 s of load, 0.5.0's longest waits were 1,376, 1,556 and 1,434, and 0.6.0's 1,704, 1,442 and 1,245.
So it is no regression, and 0.5.0's 836 did not come again. The stages are from three earlier runs that logged them.

| Stage | Ends after |
|---|--:|
| The sockets close | 70 to 85 |
| The election is won | 109 to 113 |
| The term's first commit | 136 to 199 |
| The engine is built, in 86 to 129 | 268 to 297 |
| The streams are open, and the links up | 430 to 470 |

The engine then takes turns of 50 to 180 ms, one after the other. In two profiles its thread was full from 0.45 s to past 3 s, and both optimising compiler threads for at least 1.5 s.
The profile was flat, like that of a shard that has not failed over, with 17 to 22% of the samples in interpreted or unoptimised code. The busiest engines use 73 to 86% of a thread before the kill, so that leaves nothing to catch up with.

Three designs were aimed at that. Each had one run, on another machine than the runs above, and none has been adopted.

| Design | Longest wait | Servers' µs a put | Why not |
|---|--:|--:|---|
| [A part that was busy skips the line of quiet ones](attempts/busy-parts-skip-the-line.patch) | 1,581 | 150 | No gain. Up to 200 quiet parts waited for a second, and at most three busy ones. |
| No speculation in the compiler (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`), also in the load | 922 | 157 | It still misses, and seems to cost every put 5%. |
| Servers on loopback drill too, with 12 s more before the deploys | 819 | 150 | It still misses. Servers that are open to other machines do this already, and every local cluster would pay cores for it. |
| All three | 934 | 159 | |

So code that the compiler drops is probably about 40% of the wait, and only on loopback. The rest is out of reach of tuning, since the streams are open only after 430 ms.

```sh
benchmarks/cost --workload examples/quaymark/tenfold.yaml --rate 120000 --each-site 18 --warmup 25s --duration 22s --kill 14 --seed 1
```

## On 80 machines

Quaymark at 400,000, at 17b76b68, with one fault of each kind for each of the three hottest leaders. No false election came.

| Longest wait | `manifest` | `clearance` | `gate` | Goal | 0.5.0, at 240,000 |
|---|--:|--:|--:|--:|--:|
| Killed | 303 | **651** | 381 | 400 | 416 |
| Cut off | 606 | 709 | **1,761** | 900 | 1,958 |
| Returns after a restart | 260 | **660** | 170 | 300 | 979 |
| Returns after the cut | 105 | 270 | **397** | 300 | |

The large misses are not the election's. `gate` had a new leader about 0.65 s after the cut, and its waits went on growing for a second more. `clearance`'s stayed near 600 ms for three to four seconds.
So the new leader was completing no more than arrived. The guess is cold code on two busy cores, since no profile was taken. `gate`'s successor also led the catalog, and the balancer had it at 125% of its share.

A `gate` alone on four shared cores showed the same shape: no timer was waited out, steps resumed 0.2 s after the takeover, and waits grew for 0.3 s more.
No drill had a merger across a cut, so none cast a ballot. Of 703 methods of the engine and the ports that a busy `gate` has optimised, 38 were never hot in a drill. The drill now has far writers and a third site, which leaves 5.
`benchmarks/takeover examples/quaymark/hot-merge.yaml 20000 kill` shows the case. The two drills were not timed in turn.

## What is left

- About 200 deoptimisations remain, in Raft, TLS and Netty, which no drill reaches. So do about 220 classes that are loaded for the first time.
- Between an open stream and the first answers, one loop reads, checks, logs and sends 3 MB of repeats.
- A follower compiles only its own fragments' expressions. A root still compiles those that it is offered in its first turn.
- The 35 ms before the sockets close are the kernel's.
