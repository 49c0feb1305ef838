# Thousands of small backlogs

**Problem.** With 3,000 queues whose readers were away, on heaps of 1 GiB, a neighbour waited up to 16 s. The target is under 500 ms with 10,000.

**The wrong guess** was that the files did it: each buffer seals its own tail, so there is a file and an fsync for every 20 to 100 KB. The plan was to let many buffers share a chunk, as [a mailbox's names](queues-by-key.md) do.
But a profile of 10,000 queues at 6,000 puts a second gave the files 4% of the servers' time.

| Cause | How it showed | Change |
|---|---|---|
| Monitoring reported on every busy part twice a second. | A fifth of the servers' time, and over half of their garbage. That lived for seconds, so the collector took another quarter. | A sample stands for 2 ms for each new report, up to 2.5 s. The balancer asks less often too. |
| Loose items die old, and the young generation had at least 40% of the heap. | Failed evacuations, and then a full collection that left 312 of 1,024 MB. It lost the server its leads. | A heap of up to 2 GiB gives it 15 to 30%. |
| A mixed collection freed less than it promoted. | With 20% and 11,000 puts a second, three full collections of 1.2 s in a minute | Such a heap frees its old regions in four collections, not eight. |
| A pool at five eighths was evicted down to half. | The first eviction started about 500 writes on each copy at once. | It evicts twice its excess. |
| A turn took in all requests, but fired for only 2 ms. | After a pause of 300 ms, puts waited two or three commits. | Quiet parts may make it five times as long. |
| Each stamp was an object. | 333,000 after a minute, and up to 256 for each backlog | They lie in arrays. |

With the three servers and the load on four cores of a busy machine, 10,000 queues and 6,000 puts a second, one run each. The floor was 20% in all.

| Added up | The neighbour's longest wait, in ms |
|---|--:|
| None. A profiler and a heap histogram disturbed it; before those, 1,722. | 7,679 |
| Less monitoring, and stamps in arrays | 3,475 |
| Eviction in proportion | 998 |

With 12% and quicker mixed collections, a run at 10,000 a second had no full collection in its last 30 s. The longer turn was not measured by itself.

On a quiet machine, at 20,000 puts a second for 80 s, one run each:

| Build | Queues | Cores | The neighbour's longest wait, in ms | Leads lost |
|---|--:|---|--:|--:|
| With a floor of 20%, and mixed collections as usual | 3,000 | 8, beside the next row | 503 | 0 |
| The same | 10,000 | 8 | 10,334 | 24 |
| **As kept** | 10,000 | 12 | **175** | 0 |

The last row has both the collector's settings and more cores, so it does not tell them apart. That run took 6.5 cores on average, with its deploys. Four cannot keep up with the rate, and then the neighbour waits for seconds like everybody else.

## Designs that were not built

| Design | Why not |
|---|---|
| One chunk for the tails of many connectors | A chunk is what limits count, what moves and backups copy, and what a reader loads. Each would carry other connectors' items, and one absent reader would keep them all. |
| The store packs small chunks into large files. | It saves the 4%, or 16% when the pool is full, and needs an index and compaction of its own. |
| Tails outside the heap | It would end the promotions. But every effect, snapshot and takeover reads loose items as objects. |
