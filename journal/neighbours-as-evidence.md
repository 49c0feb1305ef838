# A split buffer saves its credit, and neighbours prove a rollback

**The problem.** Four faults had one root: a part could not tell a neighbour's outage from a rollback, its own or the neighbour's.

| Fault | Page |
|---|---|
| A new leader of a writing half had no places while the reading half was out of reach. | [restart-shuts-split-buffer](bugs/restart-shuts-split-buffer.md) |
| With a saved credit, it acknowledged puts after a rollback that were never delivered. | [restored-buffer-swallows-puts](bugs/restored-buffer-swallows-puts.md) |
| A writing half fed a reading half that no longer existed: 50 of 50 puts were lost. | [running-writer-feeds-lost-half](bugs/running-writer-feeds-lost-half.md) |
| Nothing noticed a rollback at a cut wire. | [restored-half-stalls-buffer](bugs/restored-half-stalls-buffer.md) |

The earlier attempts chose between the first two. But those puts were lost only because halves that had once disagreed never agreed again.

**The decision.**

1. *The credit is saved again.* The first attempt also logged, in every turn, how far items might have been sent. Now only a leader that accepts items before it has heard the reading half logs where they begin.
2. *Neighbours keep evidence.* A part that fires raises a revision, at most once a second and in a record that is written anyway. Its neighbours save it, and say it back at each greeting. A part that hears of a later
   revision than it began with, or of items that it never sent or has lost, commits once more. A deposed leader cannot. Then its shard stops until `recover`.
3. *After `recover` the halves go on.* The writing half saves an offset between its numbers and the reading half's, so all that it still holds is delivered. Renumbering the items themselves would have broken rounds that hold its places.
4. *A stopped shard, or one that lacks a part, says so* to its neighbours each second, and their writing halves give up their credit.

**A wrong guess.** At first a new leader used the saved credit at once. When all servers started together, with a full reading half put back, its puts came before any notice: `restored_buffer_swallows_puts --way overfill` had 6 items in 3 places.
So the credit is used only if a server of the reading shard is out of reach, or that shard has said nothing for 5 s.

**Other options.**

- An answer of "no such part" from the engine. A stopped shard has no engine, and the engine cannot tell a lost part from one that is still to be installed. The server can, by the catalog.
- An order from `recover` to realign. It would have to outlive failovers at both ends. Asking the host whether the rollback is accepted needs no state.
- Terms and log positions in each frame's header. That costs every frame, and is forgotten at a restart, which is when folders are put back.

**What remains,** in [the limits](../docs/limits.md). Until any word comes, a rollback looks like an outage, in which the buffer must take puts. Those are delivered after `recover`, even past its capacity.
A reading half that is gone altogether needs `recover --all`. A rollback within the second of one revision shows only if items crossed in it.

**Cost.** One small effect at the writing half for each new credit, and for each active part one effect and one message to each neighbour a second.

**Tests.** `SplitBufferTest`, `RestoreTest`, and the scripts `restart_shuts_split_buffer`, `running_writer_feeds_restored_buffer` and `restored_buffer_swallows_puts`.
Every run of the engine simulator fails if a part takes itself for rolled back.

## Rollbacks that go unnoticed

Each of these needs at least two of a shard's three copies to lose data. Two folders that were put back as files always stop the shard. Disks that were emptied, or rolled
back block by block, look new or restarted. The shard then goes on from its newest copy, unless one of these knows better:

| Who | Knows |
|---|---|
| Its own copies | The last commit that each heard of, even if it lacks the record |
| The catalog | Each deploy, change, move, undeploy and recovery that the shard has carried out |
| A neighbouring shard | Each of its copies: to within a second, whether a connector that they share has fired. Its leader: also each item that crossed a buffer between them. |

| Limit | Reason |
|---|---|
| Nobody can notice the loss of steps that only those two disks had, if their connector lies within the shard. | No other server heard of them. A third would cost every step a wait for it. |
| A shard serves while every server that knows better is out of reach. It stops once one of them speaks. | It looks like an outage, in which the shard must serve. After most of its copies have restarted, it first gives its neighbours' servers 2 s to connect, and 10 s to answer. |
| A buffer takes puts for its free places until it hears that its reading end's shard was put back. They are delivered after `recover`, even past its capacity. If that shard has lost the connector altogether, that takes `recover --all`. | Until then it looks like an outage, in which the buffer must take puts. |
| If a restored catalog and a server's view have both changed a connector, `recover` keeps the catalog's change. | Two histories have no order. |
