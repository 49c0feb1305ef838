# A far server never got an outcome for a resumed name

**Found by** an independent model tester of the core (`faults/exactly_once/far_forwarder_never_learns_generation.py`).

**How it showed.** With 140 ms between sites, every repeat of a put with a timeout of 0 got `unknown`.

**Cause.** Learning a [generation](put-fires-after-resume.md) took three round trips, more than such a request has, and a server kept it only after a success.

**Fix.** It keeps each generation that a leader names. That one had begun before any later request came.

**What stays.** With 220 ms between sites, though not with 140 ms, the first such request through a server gets `unknown`, and its repeat the outcome.
That breaks no promise, since `unknown` is [the answer](../../docs/api.md#http) when there is no outcome 750 ms after the timeout.

**Test.** `ForwardingTest.aGenerationThatALeaderNamesServesTheNextRequest`.
