# A take behind a `lossy` was refused before its step was found

**What went wrong.** A take with a timeout of 0 read a full `variable` through a `lossy` and a cut. On a busy machine and with no fault, 13 of 720 such takes were refused.
It showed when one sequence of requests was sent to cut and uncut copies of a connector, and their answers were compared.

**Cause.** `Closings` dismissed a take at a lossy sink whenever no step was under way there. That supposed that the planner had just looked.
It had not if its search had moved to another thread, which a pause of the processor is enough to cause.

**Fix.** Such a take now gets the same question as any other request: could a step serve it? `LatePartnersTest` holds the search back, and fails without that.

**What remained,** until [timeouts awaited a verdict](../timeouts-await-a-verdict.md). Within one fragment, a request that has timed out waits only 100 ms for a search (`faults/progress/timeout_ends_long_search.py`). Waiting for the verdict is not enough there.
HTTP answers `unknown` after 750 ms, and a search is cancelled when its requests have gone, so a repeat might never get an outcome.
