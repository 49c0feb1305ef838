# A history of steps

Before 0.6.0, "what happened to this container yesterday?" had no answer. `deploy --history` records steps, and [inside](../docs/internals/history.md) has the rules.

The difficulty was cost. Quaymark writes 1.75 KB to disk for each put of 512 bytes, and its item has up to four takes on three shards.
A history was to cost it at most a quarter of its rate. That leaves room for one more copy of the value on each of three disks, and for nothing else.

## Who records a step across a cut

Only the last was built. The figures are worked out for Quaymark, in which a third of the puts cross a cut.

| Design | To disk for a put | Why not |
|---|---|---|
| Each copy derives the history from the effects that it applies | About 5 KB | A put's value is in no effect, and a [deferred share](logged-once.md) is in no log. Each shard would store the item. Snapshots and moves use the same effects, and must not be recorded. |
| Each shard records its own ports, and refers to the coordinator's value | About 3.7 KB | A query must wait for shares in doubt, search twice, and hide steps of which one shard's part has expired. A put at a participant could not vote early. |
| **The coordinator records the whole step** | About 3.4 KB | Chosen. Votes bring the names and seqs, which traces needed anyway. Nothing about rounds, pledges or deferred shares changes. |

A coordinator sees three kinds of put other than they were put. The votes bring those of a fold with a transformer, and of a stamp. The third, an item that is withheld because a filter will drop it, is simply sent while there is a history.

## Other choices

| Question | Choice | Against |
|---|---|---|
| Who encodes? | The leader. Followers append opaque items, and the values among them are references within the record. | If copies encoded, each release would have to make the same bytes, and find the same repeats, for ever. |
| Is it a `log` beside the connector? | No, though it has the same chunks, and so their repair, moves and backups. | A log has one queue with one numbering. Histories of several parts must be joined in a change, and blocks that refer to nothing can lie in any order. |
| What is the index? | Sorted 32-bit hashes for each block, 40 MB for 10 million keys | A Bloom filter would be half as large, and send a search to a few wrong blocks of 1 to 4 MB. A tree over all keys would be rewritten as steps come and go. |
| Which clock ends a step? | One that leaders measure and log | The time of day could jump, and drop a year of evidence. |
| What does an undeploy do? | It keeps the history. | Dropping it would be a silent loss, and refusing would make each undeploy need a trim. A new division into partitions is an undeploy too. |
| Which puts wait at `--max-bytes`? | All but workers' results | If those waited, leases would run out and good jobs would fail. |

## What it costs

[The figures](../docs/performance.md#histories) gave 3.7 KB to disk for a put, against the 3.4 that was worked out. The record in the log grew by only 26 to 35 bytes a step.
Under overload, a write took 11 to 14 ms, and the disk was discarding freed blocks all the time.
[Two more designs](reusing-files.md#what-it-gained-and-what-still-limits-the-disk) wrote over the files of swept chunks, and gained nothing.

## What checks it

| Oracle | Judges |
|---|---|
| `HistoryOracle`, in `sim/seeds history` | Connectors of every kind under the engine's faults, with moves, changes, restores, trims, expiry and small limits |
| `Archive`, in `sim/seeds cluster` | The admin API on whole servers, also while a change is under way |
| `faults/exactly_once/history_equals_clients_record.py` | Real servers under kills, a pause, a move, a change and a restore |

