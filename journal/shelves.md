# Shelves

## The problem

A copy may refuse no record, and its log may come from a larger heap. `Spill` keeps about 110 bytes for each value that it moves, so 4.5 million numbers
[killed every 256 MB server](bugs/tiny-items-crash-smaller-heap.md).

## The rule

When a copy's loose items and outcomes, counted with their objects, pass its share of the heap, they all go to its scratch files in runs of 128 KiB (`Shelving`).
Such a *shelf* reads like a list, whose elements the collector may take at any time (`Rebuilt`). It is immutable, so whatever lists the items again shares it:
a leader's or a snapshot's copy of the store, a range that is being sealed, and an export. A snapshot's numbered values are shelved with the store that reads it.

Nothing durable changes. The items are still loose, and still count as if they were in the heap, so the next leader seals them and the shelves go.
A value stays an object if it has 4 KiB over all its holders and 128 bytes by itself. `Spill` then writes its bytes once.

## Rows

The rows of keyed buffers count too, as do their [queues by key and filters](bugs/many-names-crash-smaller-heap.md), and go to shelves of 8 KiB, with their later changes beside them (`RowShelf`). But a leader indexes every row in its heap.
So shelved rows count towards the parts that a server has built, and a part that does not fit sleeps, as one with too large a definition does. It keeps all that it holds, and answers 429.
With 256 MB heaps, a `join` ran with 390,000 open groups and slept with 900,000. Its groups were whole once the heaps were large again. Indexes on disk were not built.

A move or a change brings the rows that it carries back into the heap. So it is [refused](bugs/change-of-sleeping-join-kills-servers.md) if those of buffers with shelves pass what may arrive at the source's own shard, one and a half shares.

## Other options

Only the chosen one was built. The others were judged by reading and arithmetic, as were [the earlier ones](backlogs-on-disk.md#spill-stays).

| Option | Why not |
|---|---|
| Each place in a ring refers to its shelf. | Four bytes an item in up to three stores are 54 MB here. |
| A limit on the chunks that a leader writes at once. | It slows every shard with many buffers, and does nothing for followers. |
| A cache of shelves with a fixed size. | Loops, writers and snapshots would share its lock, and it would need a share of the plan. |

## What it costs

A shelf is read on the shard's loop, and a copy of the store reads each once to count it. A copy within its share pays a subtraction for each effect,
and sums its ends' counters at most once for each quarter of a share that it applies.
