# A flood of requests that end at once stalled a neighbour

**Found by** an independent model tester of the memory fixes. `faults/isolation/cancel_flood_stalls_neighbour.py` shows it. With 80 streams of 65,536 cancelled takes, a queue on the same shard waited 6 to 9 s, and
with 400 streams over 22 s. The same with puts cost the server its lead, or its heap.

**Wrong guess.** `Timeouts.refuseFirst` was suspected. It is no slower than any other answer: takes with a timeout of 0 stalled the neighbour as long.

| Cause | Fix |
|---|---|
| A shard's inbox was one queue. Each such request takes a turn and a commit, and the neighbour's came after all 80. | Once more than a batch waits, each connector gets an equal share (`FairQueue`). An admin order still follows all that came before it. |
| A full inbox held back every connector's puts, and dropped other shards' frames. | It spares a connector that has no backlog, and frames are dropped only for their own bytes. |
| A stream's request is read before its size is known. 200 KB of tiny puts take 7 MB, and every stream got one in. | While the shard is full and the budget for puts is spent, large requests' puts are skipped, before their values are checked. |
| The rejections of skipped puts were made all at once. | They are made as they are sent. |
| The inbox spared nobody while over 2 MiB had just arrived, which one request of the flood is. So the neighbour got 429 for as long as the flood kept arriving. | What comes for a connector that already has a backlog does not count against the others. |
| A stream searched its unanswered puts for each refusal, which took an eighth of the loop's time. | It does so once for each response. |

**Result.** Three servers and the flood shared four cores of a busy machine. The neighbour waited under 0.9 s with takes.
With puts, the first four fixes left 1.5 to 2.5 s, and one run of five failed. With all six it waited 0.8 to 1.4 s in eleven runs, on a machine with a load of up to 120.

**Tests.** `InboxTest`: `aFloodHoldsBack…`, `aFloodThatIsStillArriving…`, `aBacklogKeeps…`; `PortStreamTest.largeRequestsDoNotPileUp…`.

**Cost.** Under a backlog, tasks go through a priority queue, and a server that is short of memory has large requests sent twice. A neighbour still waits for one large request in each of its own turns, and
`status` and deploys wait for the whole backlog. The server's loop takes 0.1 to 0.25 s for each cycle that reads and answers such requests, and the neighbour's commit needs several cycles.
