# The losses that remain after rollbacks, recoveries and old releases

Release 0.4.0 admitted these. Each got a second look. Unless a run is named, the verdict is one model's reasoning, which no other has checked.

## Two of a shard's disks are emptied or rolled back

Take copies a, b and c. In one history c is cut off, a and b acknowledge a put, and both disks go back block by block to before it. In the other, c is cut off, no put comes, and a and b restart.
Every server ends in the same state. The second must serve, so the first does. Only a third saver of each step would part them, and then one absent server stops the shard.

A client does know better, but may never return. If the server that knows is only out of reach, the same holds for those in reach.

## A buffer takes puts after its reading shard was lost

Until then the loss looks like an outage, in which it must take them. The journal called those puts lost if the shard has lost the connector. After `recover --all` they are not:
in `lost_reader_keeps_later_puts`, 20 of 20 came, in order.

A reading half that was put back full can still hold its old items beside the new ones, past the capacity. Keeping the capacity would mean dropping acknowledged items.

## `recover` without two intact copies

What only the lost disks had is nowhere. Three faults that came on top of that are fixed: [cuts that never stepped](bugs/recovered-cut-never-steps.md), [repeated step ids](bugs/step-ids-repeat.md) and [an unfinished call](bugs/repeated-recover-names-nothing.md).

Copies that were given up, and start again with their folders, were tried with a `durability: site` queue (`given_up_site_serves_again` and variants of it, one run each):

| The other servers are | Acknowledged puts that never came |
|---|---|
| Near | 0 of 489 |
| 600 ms away | 0 of 116 |
| Paused for 1 s of every 1.1 s | 0 of 43 |
| Paused for 1.8 s of every 1.9 s | 387 of 387 |
| Paused throughout (`--alone`) | 396 of 396 |

To those three servers, the last row is a restart of a site that is cut off, in which such a shard must serve (`StartCheckTest.aShardThatStaysAtItsSiteRestartsWithoutTheCatalog`).
Making it wait for the catalog, as other shards do, would withdraw that. A site that was only cut off, and never restarted, would still serve. So the case is open.

## An earlier catalog gives out a forgotten shard's id

This takes a rollback of the catalog that nobody in reach notices, so the catalog cannot know to skip anything. It could skip ids at random after every restart of all its copies.
That was not built: a step id has 16 bits for the shard, so a few dozen restarts would use them up at odds of one in a thousand. The true copies' views stop the catalog when they return. What `recover` then keeps was not run.

## `recover` of the catalog during a change

Views have no definitions, so a catalog that has lost two disks may lack the one that says where the clients' latest state goes. A fix is possible: each new part has its ports, so the state could be passed on by their names. It was not built.
If both histories changed one connector, neither is the later one, and one must lose.

## Data of releases before 0.4.0

- **Forks without marks.** Equal terms and indexes may hide different records. Comparing the copies' states at one index would show that, but needs a new exchange, and cannot say which is right. It was not built.
- **An item with the bytes of a token.** The folders are the same whether it is one or the other. Counting every such value as an item was tried, and is one line. Two cases of `ConversionTest` then fail, since true tokens count too, so each old sequencer would need `--force`.
  It would not help connectors that 0.4.0 has converted either, and was undone.

## Two intact copies wait for the third

[The pairs of histories](two-copies-serve.md#what-is-left) for a planned stop, a lost witness and two crashes in turn were read again by a model that had not written them, which found no gap.
Two processes that crash at the same moment [could be served](bugs/crash-while-third-away.md), and that is still not built.

## Suspicions that did not show

One run each, on three servers.

| Suspicion | Run |
|---|---|
| Snapshots of many backlogs overrun the disk's reserve. | 40 queues on volumes of 1,200 MiB: the writer was held with 210 MB free, and all 15,425 items came. |
| Kept takes pin chunks until the disk is full. | About 2,000 scattered takes without `done`, on 800 MiB: 445 MB stayed free, and a neighbour went on. |
| An HTTP batch that only repeats kept takes gets no answer. | 192 batches of 11 to 237 items of 3 KB were all answered. There was no restore, after which it had been seen. |

## An independent check

A model that wrote none of this agreed on two rolled-back disks, an item with a token's bytes, and a lost reading shard. It did not accept the rest as impossible:

- A given-up site that serves after a restart is a choice for availability.
- A random mark for each shard was not considered for a forgotten shard's id.
- A fork without marks need only be detected to stop its shard.
- For a catalog that is recovered in a change, and for two crashes at once, fixes are left to try.
