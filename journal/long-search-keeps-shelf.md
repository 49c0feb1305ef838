# A long search held up another connector through the shelf

**Found by** an independent model tester of the core. A cheap step with 3 MB of results waited 11 to 16 s for another connector's search. The shelves of
[stored-item-fans-kill-servers](stored-item-fans-kill-servers.md) caused it; 0.2.0 does not have it.

**Cause.** Any search with over 2 MiB of results took a whole shelf, sized for 64 MiB, until it ended. A heap under 2 GB has one.

**Fix.** `Shelves` counts bytes. The largest searches have the shelves, and all others share a sixteenth of the heap. The largest can always grow, so they cannot deadlock.

**What remains.** A search still waits if its results do not fit beside the others': with a heap of 512 MB, when it and a long one each hold over 32 MB.
Taking the shelf from the long one was considered and dropped: it would start again each time, and never end beside a steady neighbour.

**Cost.** Results may take a sixteenth of the heap more.

**Test.** `JobsTest.longSearchesWithTheLargestResultsLeaveAShelfToOthers`, and `faults/long_search_keeps_shelf.py`.
