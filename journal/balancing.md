# Balancing by measured load

The manual has [today's rules](../docs/internals/balancing.md). This page has the reasons, and [another](relief-by-need.md) those for when it acts.

## Problem

Placement counted ports and never moved anything. On 80 two-core machines at 240,000 puts a second, the mean server used 47% of a core and the
busiest 88, and p99 was 116 and 154 ms. An added server took no load, and a slow machine kept its share.

## What a part costs

A process's time cannot be split among connectors, and it depends on where they run. So a part's cost is worked out from its traffic.
The first coefficients (35a9776) were guesses from the bare costs of messages and bytes. They were fitted to three servers that were each told of
two cores, with one shard loaded, no TLS and no added delay, on a 32-core machine at a load of 60 to 75 (05c9b8e, one run each). Figures are cores.

| Manifests, puts a second, bytes | Leader used | First guess | Follower used | First guess |
|---|---|---|---|---|
| 1, 200, 512 | 0.24 | 0.09 | 0.12 | 0.03 |
| 1, 2,000, 512 | 0.28 | 0.13 | 0.14 | 0.04 |
| 1, 20,000, 128 | 0.55 | 0.36 | 0.22 | 0.07 |
| 1, 20,000, 512, followers feed the readers | 0.51 | 0.53 | 0.29 | 0.10 |
| 1, 4,000, 4,096, likewise | 0.42 | 0.48 | 0.27 | 0.11 |
| 10, 15,000, 512 | 0.67 | 0.59 | 0.20 | 0.09 |
| 20, 4,000, 512 | 0.80 | 0.50 | 0.23 | 0.05 |
| 50, 10,000, 512 | 0.88 | 1.17 | 0.17 | 0.07 |

**Wrong guess:** that bytes dominate. A busy client costs 0.005 cores whatever it sends, and a shard's records as much as 20 clients. Records,
messages and followers were made dearer (0d54595). The cost of a further peer is still a guess.

## The decision

A greedy search lowers the sum of the machines' strains to the fourth power. Repacking from nothing was not built, since it moves most parts for any change.
`BalancerTest` runs Quaymark's mix in a seeded world that charges machines by a different rule from the balancer's.

| Attempt | Result | Kept |
|---|---|---|
| Rests for each connector | A cut connector's parts doubled each other's rests, and drained shards kept parts for minutes. | Rests for each part |
| An idle shard costs nothing | With fitted costs, no one move was worth waking it. After growing from 12 to 40, the busiest machine was 1.44 times the best possible. | One shard a machine counts as busy: 1.2 |
| Begin at 30% over the mean | On 12 real machines (58ded21) the busiest used 148% of a core and the mean about 125, and nothing more moved. | 20%, and corrections by measured time |
| Any trigger evens out the whole cluster | With that band, up to 24 moves in 10 steady minutes. | Only three changes at once, or a new leader, do |
| One toll for a move | A hot connector near the threshold moved minutes late, and 20 others after it: 3 seeds of 20. A higher toll left it on a slow machine. | A higher toll to begin, unless the machine is far over: 1 seed of 20 |

At 7e05efa, four seeds. Figures are the busiest machine over a bound that no placement can beat, and moves take 2 s.

| Case | Before | After 20 s | Moves by then | Moves from minute 2 to 12 |
|---|---|---|---|---|
| 80 machines, 300,000 | 1.10 to 1.29 | 1.01 to 1.03 | 53 to 66 | 0 |
| A reshuffle | 1.01 to 1.73 | 1.01 to 1.07 | 37 to 62 | |
| 12 machines grow to 40 | 2.4 to 2.6 | 1.20 to 1.33 | 118 to 125 | 0 |
| The busiest loses half its time | 2.0 to 2.1 | 1.01 to 1.06, after 15 s | 11 to 16 | 0 |

For real, `up` with 3 servers and then 9, under Quaymark at 20,000 (0d54595, the machine at a load of 70 to 110): the new six ran 53% of the steps
after 17 s and 78% after 26 s. It took 90 moves, none after 47 s, with no violation. The longest put waited 1.07 s.

## Slow machines

Comparing a machine's time with its reckoned load cannot tell a slow machine from a dear connector. So servers report what they were denied: waits for
a core, steal, and standing still. A machine's own load causes waits too, and some are allowed for. The first allowance was subtracted, and in simulation hid the
slowing of the busiest machine altogether. It is now a ratio. Collections and compiling are left out, since they would follow the work or pass.

On the 12 real machines one had 87% of a core stolen, and was rightly unloaded. Its fragments had to stay at its site, and went to a machine that lost 20.
That was under the threshold, so small steal now counts. A leader that was stopped for 50 ms in each 100 lost its lead to a follower after about 6 s (0d54595).

## Where clients are

A setting in each client would be exact, but would do nothing until users set it. The server takes the quickest TCP handshake of each host instead.
At first it chose the farthest site that the round trip allowed. On real machines none of 57 such moves went to the remote site, and some connectors went back and forth
between the other two. The likely cause is that the sites' round trips include the servers' time, and so exceed a client's. It now takes the nearest fit, and follows a part's clients
once in 10 minutes, within 30 s of finding them, since such moves were still being made after 100 s.

## On 80 real machines

**The simulated world was too calm.** There the balancer made no move after its second minute. On real machines at 300,000 it made about one a second, for as long as it ran.

| Commit | Change | Moves in steady load | p99 at 300,000 |
|---|---|---|---|
| 45d32f6 | | About one a second | 79 |
| da8ee43 | Evening out closely ends after 16 s, instead of 12 s after its last move. Relief begins at 50% over the share, unless the machine is short of room. | No fewer | 3,850; 175; a third run was stopped after 175 s |
| 1f77b96 | A machine is slow below 0.6 of the usual speed, instead of 0.75 | 291 in 10 minutes | 75; 93 over 10 minutes, with 627 for the worst client; a third run was stopped at its start |

The first guess, that the close evening-out kept itself going, was true but not the cause. The log named ten or so machines at speeds of 0.63 to 0.75, each just under the
threshold and each for seconds. Those that their hosts really starved were at 0.25 to 0.47. Letting every machine under 85% of its capacity be was tried in simulation only: it left a slowed
machine half relieved, and failed 4 of 37 cases.

Real losses of a core still come several times a minute among 80 machines, and each sets off an evening-out. Relieving only the slowed machine is the next thing to try.

In the misses, one load machine's puts were late; at 480,000 it was the hottest `clearance` that fell behind. **The guess was its buffer of 1,024 places**, which a round reserves. So one `clearance` ran alone at 26,000, on three sets of twelve machines
at once: as it is, with three times the credit on the buffer's turnover, and with 16,384 places. All three barely kept up, and the first did best (one-second p99s of 62 to 77 at the end, against 150 to 610, and 3,100 with an
old backlog). The limit is the coordinator's machine.

### A large part on a slowed machine

At 600,000 the hottest `dispatch` stayed for 90 s on a machine that had lost half a core to its host, and fell 3.7 s behind. Taking all work off a machine is worth a quarter of that work, since the stress is a fourth power.
The higher toll is 0.4 of the part, so a part that is over five eighths of its machine's work could never pay it. The lower toll began only above the hottest `manifest`'s machine, which is reckoned at 120%.

| Rule | The part has left after 20 s, in simulation |
|---|---|
| Before | 1 seed of 8 |
| A machine over its capacity pays the lower toll (kept) | 29 of 30 |

**Wrong guess:** that the target's small parts had to count as about to leave. The toll alone was enough.

Known and left: a slowed machine's lead is lent and its part then moved 2 s later, which pauses it twice.

### A slow processor, and a crowd of small parts

On 80 machines, one with a slow processor and no steal was full for minutes. The balancer reckoned it at 100 to 130%, like the mean, and gave it part after part. Two of those fell 50 s behind.
Measured time corrected the reckoning only while no part was moving, and among 80 machines one always is.

| Corrections | That machine's load over the mean, in simulation, if its work takes 1.6 times as long |
|---|---|
| Only while nothing moves | 1.93, 1.51, 1.74, 1.90; with four more seeds, 1.85 on average |
| Always | 1.63, 1.30, 1.48, 2.63 |
| Always, and as a factor on the machine's capacity (kept) | 1.64, 1.13, 1.06, 1.43; with four more seeds, 1.26 on average |

An added correction does not foresee that a large part costs more there, so the second row once placed the hottest on it.

Under `tenfold` on one machine, the busiest engine ran 92% of the time against a mean of 69, and nothing moved. An engine's time was shared among its parts by their steps, though a quiet or cut part costs ten times as much for each.
And no part was worth 4% of its machine's work, which a move had to be. Time is now shared by messages and frames too, and the largest parts of a machine may always move.
In simulation, a machine of equal small parts that loses half its speed ends at 1.36 times the best, where it stayed at 1.74.
