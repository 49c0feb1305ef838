# Where unpinned nodes go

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
