# Blocked producers kept out the puts that they waited for

**Since then:** Each stream is assured 256 KiB of that pool. When it is short, a large put [gets 429 or displaces another](../../docs/limits.md#memory).

**Found by** an independent model tester of 0.4.0. Three producers at a full `jobs` crowded out a worker's results, and hundreds of finished jobs ran again. In `waiting_writers_shut_out_partner.py`, 400 writers kept out their approver.

**Cause.** All of a connector's ports shared one limit on waiting puts.

**Fix.** Each port is assured a part of that limit. At first each had all of it, which [shut out others](blocked-ports-shut-out-neighbour.md).

**Left open then.** That pool has no share for each port, so on a small heap blocked writers may still keep out a large put.

**Test.** `LimitsTest.blockedWritersLeaveRoomForThePutThatTheyWaitFor`.
