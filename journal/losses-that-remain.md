# The losses that remain after rollbacks, recoveries and old releases

Release 0.4.0 admitted these. Each got a second look. Unless a run is named, the verdict is one model's reasoning, which no other has checked.

## Two of a shard's disks are emptied or rolled back

Take copies a, b and c. In one history c is cut off, a and b acknowledge a put, and both disks go back block by block to before it. In the other, c is cut off, no put comes, and a and b restart.
Every server ends in the same state. The second must serve, so the first does (`two_disks_roll_back_unnoticed`). Only a third saver of each step would part them, and then one absent server stops the shard.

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

Making the site wait was weighed again. No server at the site can tell these two runs apart, since their disks are the same and they hear nothing from outside:

1. Its three servers are killed. They start again while the others are out of reach, and a client puts (`--alone --control`).
2. The same, but `recover` has given them up meanwhile (`--alone`).

In the first, the step is enabled entirely within reachable parts, so it must complete in bounded time. It does, and all 606 puts of one run came. So the put completes in the second too, and a wait would break the promise of progress.
A site that was only cut off, and never restarted, gives the same pair. `recover` therefore demands that those servers never start again with their data. If they do, [the loss is reported](set-aside-copies.md).

## An earlier catalog gives out a forgotten shard's id

It was run, lost 3 of 3 items, and is [fixed](bugs/forgotten-shard-gets-namesake.md): after each restart of the catalog, new ids are themselves random marks.

## `recover` of the catalog during a change

[Fixed](bugs/recovered-change-loses-clients.md). If both histories changed one connector, neither is the later one, and one must lose.

## Data of releases before 0.4.0

- **Forks without marks.** Equal terms and indexes may hide different records. [Checksums now show that](bugs/unmarked-fork-stops-shard.md) where both logs still have them.
- **An item with the bytes of a token.** The folders are the same whether it is one or the other. Counting every such value as an item was tried, and is one line. Two cases of `ConversionTest` then fail, since true tokens count too, so each old sequencer would need `--force`.
  It would not help connectors that 0.4.0 has converted either, and was undone.

## Two intact copies wait for the third

[The pairs of histories](two-copies-serve.md#what-is-left) for a planned stop, a lost witness and two crashes in turn were read again by a model that had not written them, which found no gap.
Two processes that crash at the same moment [could be served](bugs/crash-while-third-away.md). A design for it now holds in the model, and is still not built.

## Waits, and a sole seed

- **Two empty disks beside one from before a change of members** [now stop their shard](bugs/old-log-waits-for-former-member.md).
- **A leader and a server that has just left both die** before most members have logged the change. The one that left may hold a vote that a restarted copy has forgotten, and its silence does not say. [Two fixes failed](bugs/dead-leaver-blocks-shard.md).
- **A put-back server that restarts while the third is away** waits for the catalog only as any restarted shard does. `StartCheck` has replaced the notes of service. This was not run.
- **A sole seed that lost its disk.** A first start, and one after that loss with the old servers down, have the same empty folders, command lines and silence. The first must found a cluster, so the second does. Neither [answers 404 at a port before its first deploy](bugs/emptied-seed-founds-again.md).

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

The fixes for the catalog, its ids and forks without marks, and the model of two crashes, came after that check.

A second checker accepted the argument for a given-up site, and those for a close at a stalled server, a death in a failover and a session of 0.2.0. It left these to try:

| Bug | Fix |
|---|---|
| A sole seed founds again | Found only on a command that is given once. [The first deploy now ends its doubt](bugs/emptied-seed-founds-again.md). |
| A late `resume` | Demand the generation for a used name. [Tried, and undone](twin-runs.md#what-was-weighed). |
| A proxy's reset | Await the client for one lease. [Built for libraries, with one second](bugs/proxy-reset-loses-item.md). |
| A false 412 | Keep erased names on disk. [Not built](twin-runs.md#what-was-weighed), but they are now [exact while memory lasts](bugs/new-name-gets-412.md). |
| A bad item's good neighbour, after a failover | Save the expression's last success. |

It also found that [growing patience](patience.md) weakens the bound on waiting, and still does not end all starvation. Both are in the README.
