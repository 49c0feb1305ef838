# One plan for a server's memory

The manual has [today's rules](../docs/internals/memory.md). This page has the reasons.

## The problem

Nineteen places took a fraction of the heap, and together they allowed about twice of it. `memory_soak` killed a 256 MB server in one run of six.
Stalled clients were evicted by five pieces of code. On a shard, a backlog cut every other buffer down to an allowance: one subscriber that was away capped another
team's queue at 963 items. Notches, rationing and passes existed only so that such a shard could still be emptied.

Only the chosen options were built. The others were judged by arithmetic.

## Fairness

| Rule | Verdict |
|---|---|
| Nobody gets more than it leaves free. | A lone hoarder gets half, and a third with two levels. Ten hoarders in turn leave a thousandth. |
| Equal shares. | It needs a count of holders, and thousands of idle ones would starve the busy one. |
| Three quarters are free for all. In the rest a holder gets an eighth of what is free. | **Chosen.** Five of the old limits were variants of it, and `PoolTest`'s sixtieth hoarder still gets something. |

## Eviction

Largest first makes the fewest chunks, but takes the head from the one backlog that is being read. Longest stalled first is what the five evictions of clients did already. For tails that fill
at one pace it is also largest first. Victims are found by a scan when memory is short, since a list in order of use would cost every take.

## Shares

Fixed shares for everything would refuse a deploy that works today: 64,000 channels need about half of what their own definition leaves of 256 MB. So the pool of work borrows, and the lenders' limits fall by the loan.
The pool of queues keeps half, since other servers' leaders fill its followers and do not hear of the loan.

Within a shard, one pool for all would let cells or clients, which cannot go to disk, close the buffers for good. Loose and loaded items are apart so that a full disk stops writers and no reader.

| Wrong guess | What showed it | Now |
|---|---|---|
| Each kind needs only a sixty-fourth or so assured. | A reader with two large items closed the pool of kept takes, and refusals crowded out waiting takes. | The busy kinds have 4 to 6 of 64, and empty buffers and readers go on while the whole shard has room. |
| A head can stay loaded. | By arithmetic: 700 buffers with one item of 900 KB each. | A large first item is unloaded, and read again when its region changes. A cut region cannot know that, so its items take turns. |
| Buffers that had reopened were not closed again. | After a restart, 50 buffers took 27 MB of a share of 21. Mending that changed nothing. | The sum of what kinds borrow was stale once the limit changed. It is worked out again. |
| The limit on open files is read once. | `idle_connections_stop_shard` lowers it later. | It is read at each accept. |

## Small chunks

2,000 buffers that fill at once share about 12 MB of tails, so they seal about 12 KB at a time. At 3 MB each, their lists would take 200 MB.
A file shared by many buffers saves files, but no list entries. Having each copy join its own files would make applying a record wait for a disk.
So the leader joins eight at a time, and logs the items again (`Unseal`). Only such shards pay for that.

## What it costs

- A 512 MB server takes about 8,000 connections or 19,000 streams, where it took 16,000 and 32,000 if nothing else needed the heap.
- Cells that have filled their pool stay closed until some are read or made smaller. Passes let single steps through.
- A step whose items are on disk waits if they do not fit half of a shard's share together.
- One large evaluation for each GiB, the copies of a large step, inboxes and the log's cache lie outside the pools. So the sum is an estimate, and no proof.

## Figures

Three servers with 256 MB heaps shared four cores with other clusters, on a machine whose load reached three times its cores. So the times say little.

| Script | Result |
|---|---|
| `memory_soak`, all loads, and again with `--late` | No server died, in one run of each. Full collections left at most 208 and 209 MB, against 242 before. |
| `many_backlogs_at_once --buffers 20 --items 3000 --size 10000` | 600 MB in 20 s and 618 files. A neighbour waited 0.7 s at most. |
| `many_backlogs_at_once`, with 1,000 buffers | 600 MB in 74 s, and in 161 s. The three buffers that were read after a crash were whole. There were 27,000 and 49,000 files, and a neighbour waited 5.3 and 9.3 s. |

Thread dumps later showed the four writers of each copy in an fsync for four fifths of the time. Every other chunk of the shard queued behind a thousand small ones,
and so did the joins, which hardly ran. Chunks of up to 64 KiB now have 32 writers of their own.

| The same 1,000 buffers, at a load of 55 to 160 | Fill | Files | The neighbour's longest wait |
|---|---|---|---|
| Four writers for all | 63 and 65 s | 47,000 and 50,000 | 0.8 and 0.5 s |
| 32 more for small chunks | 31 s | 33,000 | 1.4 s |

The waits of 5 to 9 s did not come back with either, so that queue is only their likeliest cause. Two other designs were judged by arithmetic. Syncing a chunk only at the next snapshot
would spare about half of the fsyncs. Packing many chunks into one file would spare nearly all, but needs an index at each start, and rewriting to give space back.

## The pools and their shares

Definitions take up to half of a server's heap, and the server itself 24 MiB. The other pools get the shares below of the rest.
`memory_used_bytes` and `memory_limit_bytes` show each.

| Pool | Share | Holds | When it is short |
|---|---|---|---|
| `definitions` | | About 17 KB for each queue, and 3 for an undeployed name with clients until it is forgotten | Deploys, changes and moves are refused. On a heap that has shrunk, parts sleep and answer 429. |
| `queues` | 15/32, split among the copies | Buffers' ends, clients at 1 KiB, kept outcomes, waiting requests, cells, tables, and 400 bytes for each MiB of backlog | Items and outcomes go to disk, and writers wait only for that. New clients and requests get 429. Cells stop growing past 256 bytes. |
| `connections` | 5/32 | 8 KiB for a connection, and 4 for a gRPC stream | Idle HTTP connections are closed, and then new ones. Streams get `TOO_MANY`. |
| `requests` | 3/32 | HTTP bodies over 4 KiB, and unanswered gRPC puts | 429. A stream with over 256 KiB is not read for 0.5 s first. |
| `answers` | 2/32 | Unread refusals and large answers | They wait. |
| `work` | 3/32, and what others can lend | Deploys, large answers to operators, and searches | Deploys wait for 45 s and answers for 20, and then get 503. Searches wait. A deploy that cannot fit is refused. |
| `network` | A third of the heap's size, outside it | gRPC's buffers | Stalled streams are [cancelled](../docs/api.md#grpc). |
