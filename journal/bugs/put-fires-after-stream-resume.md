# A put fired after a `resume` over gRPC

**Found by** the model developers, as what [the pause before HTTP's `resume`](put-fires-after-brief-stall.md) left.

**How it showed** (`faults/exactly_once/put_fires_after_stream_resume.py`). A follower was paused for 4 ms and sent an HTTP put, and a stream resumed the name at the leader. In 40 of 200 trials
`opened` called the `seq` unused, and the put then fired.

**Cause.** A request's date can be 20 ms too late, and only HTTP's `resume` and `forget` waited that out.

**Fix.** A stream's request to resume or to forget waits the same 20 ms. Nothing later is read meanwhile, and a half-close waits its turn.

**Cost.** Opening a durable name takes 20 ms longer for each server that it asks, and so does closing a throwaway. Reconnecting after a failover does not.

**Tests.** `PortStreamTest.aResumeBeginsOnlyWhenEarlierRequestsCanNoLongerSeemNewer` and `soDoesAnErasureWhichAHalfCloseDoesNotOvertake`.
