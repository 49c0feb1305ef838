# Puts that waited at many ports shut out others

**Found by** an independent model tester. 400 MB waited at 16 inputs. Another connector's large puts got 429, and on a small heap the writers' own partner was kept out.

**Cause.** An [earlier fix](blocked-producers-expire-finished-jobs.md) gave each port the whole limit on waiting puts, so nothing bounded a connector.

**Fix.** A connector's ports share one limit again. Beyond it, each input is assured its equal part, and one next put.

**On small heaps.** That limit does not shrink with the heap, so the puts still overdrew the server's pool of requests, which a stream's first put enters unasked.
But a waiting put also counts towards its shard's share, which does shrink. So all streams together now take at most half of the pool from other requests (`SharedPool.upToHalf`).
They are still held back by all that they hold. `SharedPoolTest` and `--heap 1g` show it.

**Test.** `LimitsTest.manyBlockedPortsShareOneLimitAndLeaveRoomForTheirPartner`, `blocked_ports_shut_out_neighbour` and `blocked_ports_shut_out_partner`.
