# A hundred thousand connectors

## The problem

One queue for each customer is a natural design, and 0.5.0 could not bear it. On four cores, deploys fell from 130 a second at 1,000 connectors to 18 at 18,765. A third of the
profile was `Footprint.add`: each deploy added up every connector twice, under the writer's lock. But that was only the first of about thirty places whose cost followed a total,
in the catalog, in each server's steward, in the engines and in monitoring. The rule now is that **whatever runs for each deploy, version or tick costs what has changed**.

## What replaced each walk

| Where | It walked | Now |
|---|---|---|
| `Table.since` | A copy of all rows, for each delta | An index by stamp |
| `Footprint`, placement, repairs, `Leaders`, the controller's review | Every deployment | `Deployments` keeps `Totals` and indexes by shard, layout and stage. They are not stored, so no format changed. |
| `Losses`, `Strays` | Every part against every row, each second | `HeldParts` keeps the connectors on which shard and catalog differ, and looks again only at what changed on either side. |
| The saved view | All rows, for each save | `SavedView`: a chain of deltas, merged like a binary counter |
| An engine's links, halts, limits and accounts | Every part, for each order or each change of the heap's shares | Sets of the parts concerned: `Peers`, `Quotas` |
| A copy's list of chunks | Every end, each second | `ChunkIndex`, from the parts that had an effect |
| A follower's rehearsal | It built every part after each run of deploys. | The latest 256 |
| Metrics and the balancer | A report on every part each second, sent as JSON to the catalog's leader | `PartSampler` reports what has news. Idle parts are left out of surveys, and have no piece in the balancer's picture. |
| `status`, `top`, /metrics | Every connector | Pages of 2,000. Problems on later pages are still told on the first. |
| "Did you mean" for an unknown connector | Every name, for each such request | The 500 that sort next to it |

`DeploymentsTest` and `HeldPartsTest` compare what follows from random deltas with a recount, across pruning and forks of the history.

## What each step gained

These are single runs of `benchmarks/connectors` on four cores of a busy machine, which the three servers and the caller shared. Each row has the ones above it. Release 0.5.0 made 62 a second at 10,000, with 16 callers in place of 64.

| Step | Deploys a second at 10,000; 20,000; 100,000 | Servers' ms for each, at the same sizes |
|---|---|---|
| The catalog's totals and indexes | 119; 64; not run | 31.2; 59.7 |
| The engine's upkeep, samples and pages | 308; 189; not run | 10.2; 18.0 |
| `HeldParts`, saved deltas, and no review of accounts | 224 (cold); 361; 361 | 15.8 (cold); 8.4; 7.8 |

On 32 idle cores, that build made only 571 a second, falling from 758 to about 520, at 14 ms each. It was not short of processor time. Each deploy took the writer's monitor ten times,
and 64 virtual threads handed it to each other. Now one thread decides all the edits that have gathered, and a row whose place has not changed is not indexed again. These two went in together,
and gave a steady 1,230 a second, at 9 ms. The manual has [the final figures](../docs/performance.md#many-connectors). With `--cut`, one run of 30,000 made 1,093 a second.
None of this changed how long Quaymark takes to deploy on 60 servers, which on an idle machine was 7 to 9 s already.

## Options that lost

- **One record for many edits.** Records already share an fsync, since the writer runs ahead of the log. Merging them would also let one edit that cannot be encoded spoil the others, after
  they had been decided. It was not built.
- **Deltas appended to `catalog.json.gz`**, as further gzip members. Release 0.5.0 would read only the first, and go on from an older view without knowing. So at level 2 the view is still
  written whole, in a tenth of the time at most.
- **One delta file since the last whole save.** It grows until the next whole save, so a save's cost is at best the square root of the rows.
- **Listing idle parts while a shard has few.** Eighty shards of 1,250 parts each have few, and together send 100,000.
- **Filtering a page by the caller's token afterwards.** A tenant would get empty pages, and learn other tenants' names from `after`. The grants now choose before the page is cut.

## Wrong guesses

- The catalog seemed to be the whole problem. With it indexed, deploys still fell from 164 a second to 64. With the engine's walks gone too, the largest item in the profile was `Budget`: each deploy moves every shard's share of the heap by a few kilobytes, and each such move
  reviewed every part's account.
- Heartbeats were suspected of carrying a delta for each version. They are paced already. The deltas come from the refresh that follows each change.

## What still follows a total

- **A takeover builds every part of its shard**, and a snapshot copies them. With 33,000 parts that is about 1 s and 0.15 s. On 1.3 cores a server, the collections during a takeover lasted 1 to 1.9 s, so
  the new leader was itself replaced, and the next built everything again. After a backup, with a compiler on the same cores, that went on for 70 s. Building a part at its first request would end this.
- A view that is older than the pruning horizon gets whole tables, and so does a delta file that is merged back that far.
- `status` and `top` test every name against the pattern and the token, to count the rest.
- Each connector with `--max-bytes` is visited in each round of `BacklogLimiter`, and up to 2,000 parts that hold items are sampled each second.
- When a link between two shards comes or goes, the engine visits all its parts.
