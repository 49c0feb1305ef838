# A mailbox's names killed servers with smaller heaps

**Found by** a model that tested 0.6.0, with `many_names_crash_smaller_heap`. A mailbox had 500,000 names under heaps of 4 GiB. With 256 MB, all servers died at each start. A log with 40,000 filters of 4 KB did the same.

**Cause.** Of a keyed buffer's table, only the rows went to [shelves](../shelves.md). Queues by key and filters were always rebuilt in the heap, and never put their part to sleep.

**Fix.** Both go to shelves too, and count towards what a leader needs to run the part. A queue lies there as a row, and an effect on it brings back only that one.
A leader that has the room brings all back, and otherwise the part sleeps. A rehearsal leaves such parts out.
Reading the code showed the same for the clients of ports, which now go to shelves in the same way.

A model that tested the first fix killed a server of 200 MB with a backup. Up to a share of the heap had stayed off the shelves, and a leader and a snapshot each make those objects again. Now a sixth stays at most.

**Tests.** `SmallerHeapTest`, and `many_clients_crash_smaller_heap`.

**Costs.** None within a copy's share of the heap. A purge keeps a log's filters and all clients, so it is refused while they do not fit, and `undeploy --force` is the way out.

The same tester reached 550,980 names on three heaps of 4 GiB, where the limits said 700,000. A run with a `join` then reached 930,700 groups, where they said a million. The limits now give sizes that were reached.
