# A link carried only 256 KiB in each cycle of its receiver's loop

**Found by** a model, with [probes at every wait](../waits-between-servers.md) between two servers.

**How it showed.** Under a full load, votes took 100 to 700 ms in place of 20, commits up to 700, and cut connectors fell seconds behind. `ss` showed up to 16 MB unread in a server's socket.

**Cause.** Peers' connections had an allocator of their own, for larger reads. Netty gives a channel's first allocator 16 reads for each wake-up, and one that replaces it only 1.
So a link's rate fell as its receiver got busier: 25 MB/s with cycles of 10 ms. The local proxy had the same mistake.

**Fix.** Both read 16 times. The sender had a like limit, of about 768 KiB for each flush, and now writes until the socket is full.

**Test.** `TransportTest.oneCycleReadsAllThatHasGatheredInASocket`.

**Area:** progress
