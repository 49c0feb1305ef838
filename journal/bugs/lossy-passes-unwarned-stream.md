# A `lossy` passed a stream that a handover had not warned

**What was wrong.** With no fault, a take that crossed the redirect of a drain lost its item. So did one whose stream had opened while the successor warmed up.

**Cause.** The log names a stream as awaited when it hears of a successor. A drain announced none, and other handovers only once, up to 45 s ahead.

**Fix.** Every planned handover goes through `Copy.handOver`, which tells all streams just before, and those that open meanwhile.

**Cost.** A handover begins one commit later. [A stream that opened in its last round trip](handover-misses-late-stream.md) could still go unnamed.

**How it was found.** By an independent model tester of the fix that awaits redirected streams. `DemotionTest.streamsHearOfTheHandoverOfADrain` and `lossy_passes_unwarned_stream` show it.
