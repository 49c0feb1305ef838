# One item was stored once for each subscriber

**Found by** a model that tested 0.6.0, with `subscribers_copies_fill_disk`. One item of 1.5 MB went to 800 subscribers, which said `done` after five seconds. All disks were full by then, and the shard stayed down.

**Cause.** Each client's outcomes were sealed with their own copy of the item. The disk's allowance applied to each client alone, and nothing bounded the writes under way.
Reading the code showed the same in two more places: a copy's snapshot had the item once for each subscriber, and so had a move or a change.

**Fix.**

| Where | How |
|---|---|
| Chunks | Shared items go into a chunk of their own, to which each client's sealed outcomes refer (`SealShared`). |
| The disk's limit | All clients of a part count as one buffer, with the chunks that they refer to. At most 8 MiB are on their way. |
| The heap | The lists of sealed outcomes count like a backlog's. |
| Snapshots | A log marks an item as shared when it is taken. |
| Moves and changes | A port's clients are packed side by side. |

**Options.** To keep shared items loose would pin the heap for a reader that never says `done`. To refer to the log's own chunks would hold the log back for that reader, and does nothing for a broadcast.

**Tests.** `FullDiskTest`. The script now leaves 637 of 700 MB free.

**Costs.** The record needs level 4. Below it the items are still copied, but only up to the disk's limit. Items under 128 bytes are always copied, and a new leader may write an item once more.
At a nearly full disk, one client that never says `done` keeps its connector's other clients from sealing, so they wait for their own `done` sooner.
