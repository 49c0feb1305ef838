# A split fifo as a reason

A `lossy`, a priority or a bag may rest on a fifo's being full, so such a fifo was kept whole. If one of its ends has `durability: site` and the other lies elsewhere, no shard is right for it.
At the writer it is [lost with that site](bugs/queue-behind-lossy-lies-at-one-site.md), or its [reader stops when cut off](bugs/sorted-queue-stops-at-cut-site.md). At the reader, the writer stops.

| Option | Verdict |
|---|---|
| Keep it whole, on the more durable shard | No loss, but a cut-off site stops. It is the fallback. |
| A short whole fifo before a long split one | By reasoning: the `lossy` would drop a burst while the long one has room, which the connector does not allow. |
| The writer holds "full" as a lease, which a take must recall | Drops would be free. But a cut-off reader could not take from a full queue, which is when it matters. |
| Split it, and ask the reading half before each such step | Chosen. An earlier page rejected it as inexact, since a take can be answered between the question and the step. |

## Why asking is exact

The step takes effect in the past, when the answer was true. The region notes what its ends have, asks, and fires nothing until the answer comes (`HalfDoubts`).
It then fires steps for as long as each was possible at that instant, so one round trip serves all the requests that waited. Whoever reads its other buffers treats them like steps that another shard is deciding.

- The reading half answers only after a commit, and not while a take is in doubt (`RoomAnswers`).
- With a steady reader, places always come with the answer. If they ended the batch, a `lossy` would never drop. So the steps may use one half's new places, and then take effect when that half answered.
- Served clients keep their place before those that came after the question. Otherwise one slow writer would end each batch.

`sim/seeds sites` draws such plans. Of 4,000 seeds, with about ten questions each, none failed. With no questions 21 of 223 failed, and with newer requests let into a batch 8 of 500, all on a step that the reference forbids.

## What it costs, and what is left

Nothing changes without `durability: site`, or while the fifo has room. Once it looks full, each batch waits a round trip and a commit.
With seven servers on three busy cores and 10 ms between sites, a single put that was dropped took 33 and 35 ms at the median, against 5 and 12 with the fifo whole at the writer.
One Python writer with many puts open had 26,000 and 52,000 dropped a second, against 36,000 and 70,000.

If its reader is then out of reach, the `lossy` waits, and so does a bag that would pass an item over. That cannot be helped: the reader may have taken an item, or else the reader would have to wait.
A pool that waits so is out of the search, and can hold up a younger request that needs only its oldest item. The simulator's check of progress skips such a region during the partition.

The first build also split fifos whose being *empty* is a reason, as before a priority's high input. A seed showed the price: fifos are mostly empty, so a cut-off writer stopped the low input, or a pool, elsewhere. Those stay whole, at their reader.

The fallback also serves a writer whose region is cut, touches a keyed buffer other than its own bag or pool, or shares a buffer with another region that rests on one (`AskedSplits`).
Steps in the past would there need a word with the others. Such a connector loses nothing, but one of the two sites stops while the other is cut off.
