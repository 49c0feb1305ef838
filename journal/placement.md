# Where unpinned nodes go

The manual has [today's rules](../docs/internals/placement.md). This page has the reasons.

## Problem

Rules pin a few nodes. The rest of a region should go where it cuts the fewest wires, since every wire is in each offer and round. That is a
multiway cut, NP-hard from three shards on, and planning has to stay near-linear for 300,000 channels.

## Options

Wires for `gate.treo` on nine shards at three sites, at 770730b's algorithm. "Vote" is the same code with the budget for cuts set to 0.

| Option | `east*`, `west*`, `north*` | `east[*]`, `west[*]`, `north[*]` |
|---|---|---|
| Vote: each connected unpinned piece joins the shard to which it has most wires | 2 | 26 |
| Isolating minimum cuts, then the vote for what is left | 2 | 2 |

The vote is enough for the shipped workload only because `east*` happens to match `eastGate` too. Pinning just the ports, which is the
natural thing to write, drags 26 lanes away from their writers. So each shard first takes its side of a minimum cut. The searches have a
budget of 30 million edge visits, after which the vote places the rest.

## Shared wires

One wire for each channel end would give `funnel.treo` with 400 writers on nine shards 355 wires. Merging and replicating are associative,
so all writers of a node on one shard share a wire, and so do all its readers: 8 wires, and after erasing syncs each fragment is one node.
With sharing, a hub costs the same wherever it is, so it goes to its reader.

Erased and shared wires flow exactly when one of some remaining wires does, so "flows on all the same wires" in the rule for `lossy` keeps
its meaning. `RandomPlansTest` enumerates the flows of 3,000 random connectors and of their plans, and they agree.

## Large connectors

Regions gather along their buffers, smallest capacity first, into clusters of bounded weight that are dealt to the shards. Cuts therefore
fall at the largest buffers. Buffers that give reasons are never cut.

Times at 8b295df for n copies of manifest feeding dispatch, in a 256 MB heap, one run each in a fresh JVM after five small connectors, on a
32-core machine at load average 50:

| Channels | Treo | Plan |
|---|---|---|
| 31,200 | 1.6 s | 0.5 s |
| 312,000 | 3.0 s | 1.6 s |

## A hub at a remote site

**Problem.** On 80 machines at 60,000 a second, `gate`'s east and west lanes had a median of 57 ms and its north lanes 24. They are 8% of the puts, so
they set Quaymark's p99. All three sites tie for the hub, and the least loaded shard had won, which for five or six of the six gates was at site c.
That site is 10 and 12 ms from the others, so two thirds of the lanes paid two long round trips and a long commit.

**Options.** A list of distances in the configuration would go stale, and users would not know to write it. The catalog leader's own round trips are
not enough: from c, the sites a and b look alike, and nothing says that they are close to each other. So it asks one server at each site, when it deploys.
Always choosing the very best site would put every hub on a third of the machines. So the measurement only rules out sites that are clearly worse, and load decides among the rest.

Two clusters of 40 two-core machines ran side by side with the same seeds, and then swapped versions (ce43292, with and without 8b54286).

| Rate | p99 without | p99 with |
|---|---|---|
| 60,000, new servers | 81, 76 | 82, 99 |
| 60,000 | 80, 77 | 75, 70 |
| 120,000 | 102, 96 | 610, 1,819 |
| 150,000 | 135, 1,876 | 102, 134 |

The gain is about 6 ms, half of what the round trips promised. With the hub at b, the north lanes are as slow as the west lanes were, and batching is
most of the rest. Figures over 500 are one machine that could not keep up with the hot connectors that it was dealt. That happened twice with the change and once
without, so crowding the hubs onto two sites may cost something near saturation. On 80 machines at 240,000, one run of four held with it and none of three
without. It was kept for the shorter waits below saturation.
