# Writers with timeouts livelocked a cut merger

**Found by** an independent model tester of steps across cuts (`faults/progress/expiring_requests_livelock.py`).

**How it showed.** 400 writers put with a timeout of 1 s, and again when refused. A take 20 ms away waited up to 4 s, and at 50 ms timed out. Polling readers did the same.

**Cause.** The coordinator chose the oldest request, which is the next to expire. It had been refused when the share arrived, and the retry chose the next such one.

**Fix.** An offer says how long a lane's request has left. The coordinator sends the lane to the back once that is less than a vote may take. It is still tried if nobody else waits.

| Option | Verdict |
|---|---|
| A sink binds any waiting take | It does nothing for writers, and the coordinator's copy of an early vote would name the wrong client. |
| A fragment holds its refusals back after a failed share | With writers on many shards, each retry meets one that is not holding back. |

**Cost.** A timer for each offered lane that has a timeout. A request can lose its place in the last two round trips and 40 ms of its wait.

**Test.** `DistanceTest.requestsThatKeepExpiringLivelockNoMerger`.
