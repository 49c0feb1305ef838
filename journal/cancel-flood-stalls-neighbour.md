# A flood of requests that end at once stalled a neighbour

**Found by** an independent model tester of the memory fixes. `faults/cancel_flood_stalls_neighbour.py` shows it. With 80 streams of 65,536 cancelled takes, a queue on the same shard waited 6 to 9 s, and
with 400 streams over 22 s. The same with puts cost the server its lead, or its heap.

**Wrong guess.** `Timeouts.refuseFirst` was suspected. It is no slower than any other answer: takes with a timeout of 0 stalled the neighbour as long.

| Cause | Fix |
|---|---|
| A shard's inbox was one queue. Each such request takes a turn and a commit, and the neighbour's came after all 80. | Once more than a batch waits, each connector gets an equal share (`FairQueue`). An admin order still follows all that came before it. |
| A full inbox held back every connector's puts, and dropped other shards' frames. | It spares a connector that has no backlog, and frames are dropped only for their own bytes. |
| A stream's request is read before its size is known. 200 KB of tiny puts take 7 MB, and every stream got one in. | While the shard is full and the budget for puts is spent, large requests' puts are skipped, before their values are checked. |
| The rejections of skipped puts were made all at once. | They are made as they are sent. |

**Result.** Three servers and the flood shared four cores of a busy machine. The neighbour waited under 0.9 s with takes, and 1.2 to 2.2 s with puts.

**Tests.** `InboxTest`: `aFloodHoldsBack…`, `aBacklogKeeps…`; `PortStreamTest.largeRequestsDoNotPileUp…`.

**Cost.** Under a backlog, tasks go through a priority queue, and a server that is short of memory has large requests sent twice. A neighbour still waits for one large request in each of its own turns, and
`status` and deploys wait for the whole backlog.
