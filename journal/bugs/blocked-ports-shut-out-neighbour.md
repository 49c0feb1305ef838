# Puts that waited at many ports shut out others

**Found by** an independent model tester. 400 MB waited at 16 inputs. Another connector's large puts got 429, and on a small heap the writers' own partner was kept out.

**Cause.** An [earlier fix](blocked-producers-expire-finished-jobs.md) gave each port the whole limit on waiting puts, so nothing bounded a connector.

**Fix.** A connector's ports share one limit again. Beyond it, each input is assured its equal part, and one next put.

**Still open.** The limit does not shrink with the heap, and hundreds of inputs may each hold one large put.

**Test.** `LimitsTest.manyBlockedPortsShareOneLimitAndLeaveRoomForTheirPartner`, `blocked_ports_shut_out_neighbour` and `blocked_ports_shut_out_partner`.
