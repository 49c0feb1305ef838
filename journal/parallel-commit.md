# One commit for a cut step, without false doubt

## Problem

[Early votes](early-votes.md) pledged a port for 0.5 to 1 s after its last round. A leader that found the pledge used the port for nothing until the
coordinator had answered. So with the coordinator's site cut off, a take from a buffer on the port's own shard waited for that site, though no step was open.

## Options

The last two were built in f8b698c, where `-Dtidelock.commit=parallel` picks between them. Its parent has the first.

| Option | How it works |
|---|---|
| Long pledges | As above. |
| Parallel commit | The coordinator logs its own share as a proposal while the participants log theirs. Once all are saved, it tells the commit before logging it. Its successor asks the participants. |
| Short pledges, **chosen** | A pledge ends in the record that resolves the port's last round. A put renews it for 25 to 50 ms, so that it is saved while the offer travels. |

Three more were rejected on paper. Pledging only to coordinators that outlive a site leaves the fault for any other outage. Pledging only the requests that
wait still blocks a reader with standing takes. Using both mechanisms is the most code, and a round with both kinds of vote waits for two commits.

Parallel commit had been rejected because a coordinator would have to bind its takes before the votes. **That was wrong.** A proposal need only count
on so many takes of a client, and is retracted if they go. The put is answered after one commit, and that take after two.

## Speed

`CutCosts`, in that commit, runs real engines in simulated time, with round trips of 4, 10 and 12 ms and commits of 5, 5 and 11 ms at sites a, b and c. Processors are
free, clients are beside their ports, and each connector has its shards to itself. A *pressed* server logs on a beat of a commit's time, as under load. Each figure is one run.

| A put's p50 / p99, ms, pressed | Long pledges | Short pledges | Parallel commit |
|---|---|---|---|
| `clearance` decided at a, 3,000 a second | 18 / 21 | 18 / 21 | 32 / 37 |
| The same at 100 a second | 18 / 21 | 19 / 41 | 32 / 37 |
| The same at 1 a second | 20 / 41 | 36 / 42 | 32 / 37 |
| Decided at c, 3,000 a second | 37 / 42 | 37 / 42 | 29 / 41 |
| `gate` decided at a, 1,200 a second | 17 / 31 | 20 / 41 | 22 / 47 |
| Decided at c | 38 / 54 | 38 / 54 | 35 / 53 |
| `funnel` decided at a: steps a second | 24,197 | 24,122 | 20,772 |
| Decided at c | 10,592 | 10,592 | 11,252 |

Quaymark's 46 cut connectors have 36% of its puts, so their p97 is about the p99 of all. A third were decided at each site.

| Quaymark's cut puts, pressed | Long pledges | Short pledges | Parallel commit |
|---|---|---|---|
| At 60,000: p50 / p97, ms | 21.0 / 41.6 | 21.6 / 41.8 | 30.9 / 45.4 |
| At 240,000 | 21.0 / 41.6 | 21.2 / 41.6 | 31.0 / 45.6 |
| The same, not pressed | 17.2 / 34.0 | 17.2 / 34.0 | 22.9 / 35.6 |
| At 240,000: frames a second | 55,746 | 55,586 | 41,230 |
| Records a second | 11,030 | 11,441 | 18,657 |
| Logged bytes a put | 1,270 | 1,270 | 1,605 |

Parallel commit waits for the slowest participant's log, and an early vote only for the coordinator's. It wins where the coordinator is at the far site, and
for a connector that is nearly idle. It sends a quarter fewer frames, since votes leave in bunches. It logs an item once more where a buffer's reader takes it at once, because the
proposal and the take no longer share a record. On a shard that logs on every beat anyway, the count of records matters less than the table suggests.

## Progress and code

| | Short pledges | Parallel commit |
|---|---|---|
| A participant fails over, and cannot reach the coordinator | Waits if a round holds the port, or a put came in the last 50 ms | Waits if a round holds the port |
| The coordinator fails over, and cannot reach a participant | Never waits | Its own ports wait, so one cut-off writer stops a merger |
| Buffers and cells at participants | Two commits | One |
| Lines in the engine, beyond long pledges | About 100 more | About 580 more. Some 150 could go, but pledges in old logs must still be recovered. |
| Stored formats | Unchanged | Two new effects |
| Model | `pledges.pml` | `proposals.pml`: holds in 3,511,497 states, and fails without each of its 8 rules |
| Seeds | 0 of 20,000 fail | 0 of 20,000 fail, with 282,081 such commits and 8,048 recovered proposals |

## What remains

- A put that follows another across a cut is in doubt from its arrival, up to 50 ms before it is known that no step will come of it. Without
  that, a writer whose rounds do not overlap would wait for two commits every time, and `gate` has 39 of them.
- Readers that get an item less often than about once a round pay the second commit. No announcement comes before their share.
- A round in doubt holds its whole port, and not only the requests that it uses.

The simulator's load was too sparse for short pledges: fenced votes fell from 19 in 6,000 seeds to 10 in 20,000. It now streams through one
scenario, and aims faults at early votes there.
