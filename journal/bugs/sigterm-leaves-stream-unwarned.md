# A stream that opened during a planned stop was not awaited

**Found by** an independent model tester of the clients. A `lossy` dropped the item for its take.

**Cause.** The earlier fix of handovers missed the one at SIGTERM, which still gave the lead away by itself.

**Fix.** It goes through `Copy.handOver`, now the only caller of `transferLeadership`.

**Test.** `sigterm_leaves_stream_unwarned`, which is a guard. It has no test in its module.
