# Four rolled-back copies went on when the fifth returned

**Found by** the Raft simulator's seeds 8476 and 11003. Its oracle had then been changed to start the good copy first, which a model reviewer noticed.

**How it showed.** Four of five disks went back block by block, started without the fifth, and elected a leader. When the fifth returned, the shard went on from the older state.

**Causes.** The seeds showed the first. Reading the code for it showed most of the others, which were silent.

| The fifth copy | Was | Because |
|---|---|---|
| Had terms that the four lacked | Set aside | A serving majority outvoted any fork. Among three that is sound, since they start only once they have heard each other. |
| Had only later records of the backup's term | Overwritten | It saved what it knew to be committed once a term, so those passed for an end that never committed. |
| Had been replaced, which takes a minute | Deleted | The catalog said that it had moved. |
| Had been replaced and stopped the shard, and all were killed within 5 s | Overlooked until the catalog had a leader again | Servers saved that view at leisure. They now save it at once (`SavesTest`). One run of `good_copy_returns_late --replaced` on a busy machine pointed to this. |
| Had stopped the four, and then died | Forgotten at their next restart | They spared it again. |

**Fix.** [The rules](../../docs/internals/five-copies.md#a-spared-copy-that-knows-more) are in the manual. They cost a copy of five two fsyncs a second while it is busy. Groups of three only save their known commit before they restart for a fork.

| Rejected, by reasoning | Why |
|---|---|
| Four never start without the fifth | Five copies must serve after a power cut from which one server does not return. |
| The fifth is set aside, and the report stops the shard | That picks a winner, and needs a catalog. It is used only for a copy that is no member any more. |
| Terms that are 10,000 higher show that an operator has chosen | The rolled-back side can be the one that was once recovered. |
| Every entry carries the commit index | It changes the log's format, and still misses the last records. |

One disk of five that goes back, block by block, to a history that was given up now stops its shard too. It looks the same. Three copies stop for it only if they have no leader.

A server may restart in the second or two between hearing that its copy was replaced and its report. It then no longer knows whether a `recover` gave that copy up. The shard stops in doubt, which at worst costs a second `recover`.

## What no server can know

In one run, all five lose power, and four start again with their disks. In the other, the five first acknowledge a put, and the four disks go back to before it. The four hear nothing of the fifth, and are in the same state.
The first must serve, so the second does, until the fifth is heard. Both histories may by then have acknowledged operations, and no choice keeps both.

Nor can the fifth prove a record that it has saved without learning of its commit. In one run the leader sent it to that copy alone before the power cut, and the shard must go on without it. In the other all saved it, and four were rolled back.
That holds for the last round trip however often the commit is saved. The half second beyond it is a choice, which spares each commit a second fsync.

**Tests.** The script `five-good-copy-is-late.txt`, `Rollbacks` in the Raft simulator, `LateCopyTest` and `faults/no_silent_loss/good_copy_returns_late.py`.
