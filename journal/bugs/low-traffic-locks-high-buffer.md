# Low traffic locked a writer out of the high input's empty buffer

**Found by** an independent model tester of steps across cuts (`faults/progress/low_traffic_locks_high_buffer.py`).

**How it showed.** While 300 low items a second flowed, a put from 60 ms away into the empty buffer before the high input timed out.

**Cause.** Rounds that rely on "empty" block the buffer's other end, and left it a fixed break of 30 ms. A distant prepare always came after it.

**Fix.** Once a share has been refused for that cause, the buffer is no reason until its other end has been used. If the coordinator does not come back, that ends after 1 s.

**Cost.** Low items wait for about two round trips of the high writer, or for 1 s if its put has gone.

**Test.** `DistanceTest.lowTrafficLeavesTheHighInputsBufferToItsWriter`.
