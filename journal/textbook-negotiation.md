# The textbook negotiation, built and measured

## The problem

[Our negotiation](negotiation.md) is more complicated than the usual one, and the usual one had been rejected on
arithmetic alone. It was built in 1eaba71 and removed in the next commit.

## What was built

`Race` replaces phase 1 only. The automaton, store, links and two-phase commit are the product's, so a prepare and a
decision are logged in the same way.

- A fragment with a new request sends a probe from neighbour to neighbour. The probe locks each fragment and collects the
  first request at each of its ends.
- The first fragment to see a whole step commits that one step.
- Rank is age, then shard. A probe waits for a younger one or for one that is committing. Otherwise it lets go, and
  starts again with the same rank.

It is given every cheap advantage: probes go only where a step could need them, local steps need no round, and a decider
unlocks before its decision is saved. It does not recover from faults, and only the order of answers was checked.

## Method

Both first ran in simulated time, where computing is free and the figures are bounds set by delays. A link takes 0.1 ms one way and a commit 1.2 ms. With three sites the round trips are 4, 10 and 12 ms,
neighbours are at different sites, and a commit takes 5 or 11 ms. Each writer keeps a window of puts outstanding. Five
seconds are measured after two of warm-up. At 1eaba71:

    mvn -q -Dquick -DskipTests package
    java -cp 'sim/target/classes:cli/target/lib/*' dev.tidelock.sim.cluster.Yardstick

Both rings have 12 seats on 12 shards. A philosopher picks up two forks in one step and puts them down in another; a
fork is a `fifo1`. In "pairs", each writer meets either neighbour, with no buffer.

## Results in simulated time

Each cell is textbook / ours. Fairness is the fewest completions of a writer over the most.

| Case | Sites | Window | Steps a second | p50, ms | Fairness |
|---|---|---|---|---|---|
| funnel, 400 writers on 12 shards | 1 | 1 | 23,491 / 143,673 | 1.4 / 3.1 | 0.00 / 0.46 |
| of which across a cut | | | 671 / 119,628 | | |
| funnel | 3 | 1 | 2,751 / 26,821 | 9.0 / 10.7 | 0.00 / 0.14 |
| of which across a cut | | | 78 / 20,300 | | |
| corridor, 40 hops | 1 | 1 | 50 / 87 | 20.0 / 11.4 | |
| corridor | 1 | 512 | 57 / 44,953 | over 4,000 / 11.4 | |
| pairs | 1 | 1 | 1,400 / 1,796 | 3.5 / 3.1 | 0.98 / 0.86 |
| pairs | 3 | 1 | 103 / 112 | 58 / 42 | 0.79 / 0.25 |
| pairs | 1 | 64 | 1,819 / 91,815 | 211 / 4.2 | 1.00 / 0.62 |
| pairs | 3 | 64 | 155 / 5,472 | 2,553 / 70 | 0.81 / 0.33 |
| philosophers | 1 | 1 | 2,025 / 1,634 | 5.9 / 8.6 | 0.00 / 0.35 |
| philosophers | 3 | 1 | 119 / 117 | 160 / 120 | 0.61 / 0.17 |
| philosophers | 1 | 64 | 1,898 / 1,615 | 809 / 914 | 1.00 / 0.39 |
| philosophers | 3 | 64 | 119 / 122 | over 4,000 for both | 0.96 / 0.08 |

## Results on real processes

Both at 1eaba71, on one quiet 32-core machine, one run of each with 8 s of warm-up and 8 s measured. No run had a violation. The
textbook is chosen with `TIDELOCK_JAVA_OPTS=-Dtidelock.textbook=true`. The rings are `philosophers.yaml` and `pairs.yaml` in
`examples/shapes`, and the corridor's writer has a `window` in place of its `share`.

| Case | Servers, sites | Window | Steps a second | p50, ms | p99, ms | Fairness |
|---|---|---|---|---|---|---|
| funnel | 12, one | 1 | 4,697 / 27,194 | 7.1 / 14 | 1,991 / 30 | 0.00 / 0.41 |
| funnel | 12, three | 1 | 1,396 / 12,701 | 27 / 31 | 7,963 / 66 | 0.00 / 0.20 |
| corridor | 41, one | 1 | 5.8 / 16.6 | 178 / 60 | 249 / 79 | |
| corridor | 41, one | 512 | no report / 3,456 | none / 140 | none / 209 | |
| pairs | 12, one | 64 | 879 / 26,020 | 436 / 14 | 524 / 34 | 0.86 / 0.45 |
| pairs | 12, three | 64 | 183 / 7,250 | 2,073 / 49 | 2,769 / 113 | 0.61 / 0.35 |
| philosophers | 12, one | 1 | 621 / 818 | 28 / 20 | 147 / 134 | 0.77 / 0.22 |
| philosophers | 12, three | 1 | 141 / 167 | 122 / 101 | 709 / 778 | 0.30 / 0.18 |

The textbook's corridor at 512 was stopped after 60 s, still draining its writer's window. Both corridors ran on cold servers.

## What it shows

- Where steps can queue up, runs and pipelined rounds win by 35 to 790 times. On the funnel the textbook serves little
  but the 34 writers that share the reader's shard, which is why its p50 looks good.
- With one request at a time, offers save the search's trip: 11.4 ms against 20.0 ms along the corridor. A textbook
  variant that prepared on the probe's way back could at most double its rate there.
- **On the philosophers ours loses in simulated time, and wins by 18 to 32% on real processes.** A fork's next use depends on the last
  one's commit, so there is nothing to batch. The likely reason for the reversal is that a real probe pays for each hop, and for
  building an automaton there; that was not profiled.
- Ours shares a ring less evenly in seven of eight cases. In closed loops a writer's share depends on its distance from
  the fragment that decides for it. Under the textbook one philosopher got almost nothing in one simulated case, but on real processes it
  shared all four rings more evenly.

## Why the philosophers were slower

The cause is claims. A philosopher who has waited 25 ms claims a turn, and while it lasts every step below the claimer takes the long
way through it. There were 366 claims in 7 s. These runs are in simulated time at one site, after early votes (9b6a824), which do not
apply here because each share has a buffer.

| Claims | Steps a second | Fairness | Frames a step | At three sites |
|---|---|---|---|---|
| As they are | 1,651 | 0.40 | 16.5 | 107, 0.11 |
| None | 2,052 | 0.06 | 11.1 | 193, 0.01 |
| After 50 ms | 1,757 | 0.33 | 14.7 | 112, 0.19 |
| Only if every obstacle is a busy end | 1,749 | 0.47 | 14.8 | 131, 0.08 |
| Ended once their step is planned (da6ae46) | 1,740 | 0.35 | 15.5 | 112, 0.11 |

Without claims ours matches the textbook's 2,025, and starves philosophers as it does. The gap is the price of the promise of progress,
and was left. The other three gain 5 or 6%. Asking that every obstacle be busy could starve a step that has a second way, blocked for good.

Ours stays: Quaymark and the hard cases all have requests that queue up.
