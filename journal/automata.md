# How automata are represented

## Problem

A region's automaton can be huge. One node into 25 `lossy` channels has 2^25 transitions, and users may ask for 1,000. The automaton is also
rebuilt whenever a fragment's subtree changes, and it is asked for every step of the cluster.

## Options

All four ran in d0fe984 (`Representations`, removed since). Figures are processor time for a step on one thread, harness included,
on a shared 32-core machine with a load average over 50, so trust factors and not percents. Sources are always ready. Between steps the
funnel gets one take, and the others n/2 at random outputs; at n = 1,000 that harness work is most of the figure for bays.

The first three are flattered. They ignore data, waiting order and reasons, and the product and the lazy expansion get their transitions
from the search rather than by joining tables.

| ns a step | explicit product | lazy expansion | search, cached by who is ready | search |
|---|---|---|---|---|
| funnel 3 | 113 | 200 | 84 | 373 |
| funnel 1,000 | 112 | 129 | 90 | 332 |
| bays 25 | 258 | 182 | 215 | 842 |
| bays 1,000 | 3,858 | 2,789 | 2,726 | 2,685 |
| broadcast 3 | 330 | 181 | 124 | 1,282 |
| broadcast 12 | 34,210 | 1,209 | 382 | 7,323 |
| broadcast 25 | stopped at 100,000 transitions | 5,510,430 | 11,490 | 10,056 |
| broadcast 1,000 | stopped | stopped | 345,525 | 336,733 |

- **The product** took 30 ms to build at broadcast 12 and cannot be built at 25.
- **Lazy expansion** saves unvisited states, but one state of the broadcast still has 2^k transitions for k waiting readers.
- **The cache** wins 3 to 19 times where few patterns of readiness recur, and nothing where the region is really wide. Its wins are not
  available: a correct key must also hold the waiting order and the filters' verdicts. In this run it served one funnel writer for ever.

## Choice

Search with no cache. It costs 0.3 to 0.8 µs for a step of two ends at any width, allocates nothing, and is built in 1 to 4 ms at
n = 1,000. At 240,000 puts a second the 0.3 to 0.6 µs that a cache might save is a seventh of one core in the whole cluster. The starting
design assumed a cache of straight-line programs; that guess was wrong. The broadcast rows are the unfolded case: the planner folds a
`lossy` in front of a sink into the sink.

What keeps the search cheap:

- Flow spreads only from nodes that have a value. Filters then never branch, and no value can come from nowhere.
- A failure jumps back to the latest decision that had a part in it. Otherwise one blocked router among n costs 2^n.
- An origin is fired *for* a need, and given up as soon as its item has gone elsewhere. That keeps steps connected. The first idea, to
  exclude a failed origin for its later siblings, does not combine with this: the origin may be wanted for another need.
- Writers that one missing end stops queue behind it, and a router keeps its outputs in a heap.

## What the benchmarks found

| Case | Before | After (d0fe984) | Change |
|---|---|---|---|
| 1,000 writers at a low input, high input busy | 997,195 ns a step | 687 ns | They queue behind the merger, and one look serves all. |
| A barrier of 1,000 that fills in order | 168 million looks at ends | under 20 million | A source remembers the end that it last lacked. |

The barrier is still quadratic while it fills.

## Expressions

Sixteen filters like `value.tonnes > 4` on a new item of 512 bytes (`FilterBenchmark`):

| | ns an item |
|---|---|
| CEL's planner runtime, parsing for each filter | 32,393 |
| The same, parsing once | 5,365 |
| Comparisons of a field with a constant done directly, after one scan for that field | 949 |

The short cut answers only plain cases and leaves the rest to the library; a seeded test compares the two. CEL limits only iterations,
and 40 of them can double a string past any heap, so evaluations are also metered by the size of the values that they handle.
