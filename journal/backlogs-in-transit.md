# Backlogs in moves, changes and backups

## The problem

A state only lists its [chunks](backlogs-on-disk.md). A move, a change or a backup copied the list and no file, so the items went when the old
shard swept. That was known from the design. Only the chosen options were built, and the others were judged by reading.

## Moves and changes: copy after the switch

| Option | Verdict |
|---|---|
| Send the items through the target's log. | The log would write every byte once more, and a change would stand still meanwhile. |
| Copy the files first, and then pause. | The first plan. It needs pins that outlive failovers at the target, and laps for what is sealed meanwhile. A change does not even know which buffer goes where until it has paused. |
| Switch first, and erase the old part last. | Chosen. Copies fetch what they list anyway, and the old part's list is a durable pin. It takes one order, `AWAIT_CHUNKS`. |

The price is that a copy cannot be called off. So the disks are asked beforehand (`DiskRoom`), and `undeploy --force` ends a copy that is stuck.
Until the copy ends, a read may need a server of the old shard.

Counting what the whole shard lacks would not do: a shard that is sealing may always lack its newest chunk. The order fixes its list first.

A change used to place its parts afresh, which would have copied a backlog for no gain. It now prefers the shards that have one. The balancer
subtracts a copy's cost from a move's relief. Its two figures, 100 MB for a core-second and five minutes to pay back, are estimates.

## Split buffers

A change waited 10 s for writing halves to empty, which gigabytes cannot. A paused reading half now takes no items, so its end is fixed, and the
new buffer gets both halves' items. Asking the writer to stop would not do, since items in flight could arrive between the two counts.

A wrong guess: a writer that had heard its reader at any time in the term counted as drained. If the reading half had been lost since, its items were left out
of the count, and an undeploy dropped them unasked. `ChangeUnderFaultsTest` showed it. A pause now asks each reader again, and a lone writer is counted.

## Backups

They moved about 10 MiB/s. Three causes were found by reading, and mended together, so what each gains alone is not measured.

| Cause | Now |
|---|---|
| Every call dialled a new connection, and each MiB took two calls. | Connections are kept, and a backlog's chunk takes one call. |
| A shard's chunks were fetched, hashed and synced one after the other. | Six at once. |
| The command ran only the quick compiler, which does not use the processor's instructions for SHA-256. | Both compilers. |

`faults/saved/backlog_is_backed_up.py` then gave 48 MiB/s for a backup of 300 MB and 39 for its restore, with the command's start. Three cold servers and the
command shared four busy cores with a build. With `--megabytes 2000` and no build, they gave 72 and 54. Chunks still travel as base64 in JSON.

## Purge, `--keep` and `--drop`

An order that empties a buffer would need its own pause, since rounds may hold its items and a split buffer has two halves, and its own stage in the
catalog. So a purge is a change to the same connector that drops one buffer. Its call's id is saved with the definition, and a repeat drops nothing more.

The flags made only the advice in `Pasts` needless. Every other rule either refuses what would be wrong, or accepts what must stay accepted without a flag.

At first the flags never reached the saved definition, so a purge dropped nothing. The rules' tests passed, since they build definitions themselves.
`faults/operations/backlog_is_dropped.py` found it, and `PurgeTest` now goes through the command.

## Undeployed names

Each counted as 2.5 KB for good, so short jobs blocked deploys in the end (`faults/isolation/gone_names_block_deploys.py`).

| Matter | Rejected | Chosen |
|---|---|---|
| Deleting a row | A tombstone, which is a row again. | A horizon, behind which every server prunes. An older view gets whole tables. |
| A name whose clients left marks | Erasing it without trace: an old request would fire in the next deployment. | 15 bytes of hash, and a deploy that needs `--reuse`. |
| A shard's fence for the name, about 100 bytes | One floor for all. Mending gives orders with old stamps, and rollbacks are judged by each name's fence. | It stays. |

## A buffer between shards

A plain fifo is split. The reading half grants its free places as credit, the writing half numbers the items, and both
speak only of what they have logged. The writing half logs its credit too, so a new leader fills the free places while the reading half is out of reach.
It gives the credit up if that shard says that it has stopped or lacks the part (`LossNotices`). A part whose neighbour knows a later state of it
stops its own shard (`Revisions`), and after `recover` the halves agree on new numbers. One connector has at most 16 MiB of items on their way to one shard, which pauses them while its
disk lags. A fifo whose "full" or "empty" could be a reason to lose an item or pass over a
priority stays whole, as do all cells; its far end is then a cut wire.
