# Behind a partitioned `lossy`, a busy worker holds a job while another worker is idle

A model that tested [standing takes](../standing-takes.md) found it, with `busy_worker_keeps_job_from_idle_one`. It is open. Two jobs came to two partitions within 0.2 s, one worker got both, and the second waited for the first's handler.

**Cause.** A worker there has a take at every partition for each idle handler, and cannot withdraw the others in the step that serves one. It renews the surplus until a handler is free.

| Considered | Why not |
|---|---|
| Stop renewing a held job, or report an error for it | That costs a try, so a job with one try fails unseen. |
| Run the surplus at once | More handlers would run than the program has allowed. |
| One take for each handler, as in 0.6.0 | The `lossy` then drops jobs beside idle handlers, which is worse than a delay. |
| Withdraw the other takes at once | It narrows the window to a round trip, and opens a gap after every quick job. |

What is left to try is a report that gives an attempt back uncounted, which `jobs` does not have. A worker would send it when it withdraws its takes, and the `lossy` would then treat the job as it does without partitions.
The worker must know beforehand that the cluster has that report. Where a buffer lies before `result`, an earlier one would complete the put and make a dead letter of it, and the attempt would count.
So it takes a new kind of result, a field in `Opened`, and a change to all three libraries and to `verify`.
