# A cancelled attempt's renewals do not hold its key

A model that tested [the hold of a cancelled attempt](next-job-overlaps-cancelled-one.md) put a fifo before `result`. No renewal can be refused there, so the handler ran on, and the key's next job began beside it.

A renewal that reaches the buffer now renews the hold. `CancelTest` and `renewed_cancelled_job_overlaps` show it.
