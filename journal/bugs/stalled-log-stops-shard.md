# A stalled log froze a server that still passed its health checks

**Found by** a model tester, who let one server's log pipe fill and then killed another server.

**How it showed.** All three queues stood still. The first server answered `/healthz` and `/readyz` with 200, and `status` offered `recover`.

**Cause.** The loop wrote a line to standard error, and blocked. With more than two cores, other threads serve HTTP, and they asked the loop nothing.

**Fix.** [Nothing on the loop waits](../a-loop-that-never-waits.md) for the log, and the health checks pass through it.

**Tests.** `LogBufferTest`, `StuckLoopTest`, `RecoveryVerdictTest` and `faults/isolation/stalled_log_stops_shard.py`.
