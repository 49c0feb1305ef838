# `history` lists a cancel before a result that counted as earlier

A model that checked a record against 0.6.0 saw about 70 cancels that were listed up to 40 ms before a `result` or `extend` from across a cut. The clients' answers were right, but the history was no legal order.

**Cause.** A result whose round is under way counts as earlier than a cancel, which waits inside the buffer for it. The cancel's own step was decided at once, and a history lists steps as they are decided.

**Fix.** If the connector has a history, the cancel's step waits for the rounds at `result`, `work` or a bag's output. No further one begins meanwhile (`RightOfWay`), so a stream of results cannot starve it.
A first version did not wait for a round whose vote was overdue. On busy cores, the script then found one cancel in five too early.

| Rejected on paper | Why |
|---|---|
| Give up the result's round | A stream of cancels would starve results. |
| Date the result back | Places never go back, and pages of an answer go by them. |

**Cost.** With a history, a cancel's put is answered up to one round later, and beside a silent worker's shard only when that round is given up. Its items leave no later than before.

**What remains.** A cancel does not wait for a lease whose deciding shard is out of reach, since promise 5 forbids that. If the lease was given, it may be listed after the cancel.

**Test.** `HistoryTimesTest` has a result, a stream of renewals and a lease. The script is `history_lists_cancel_too_early`.
