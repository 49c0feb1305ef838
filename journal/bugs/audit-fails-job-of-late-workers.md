# A job fails in its workers' fifo, since an audit's copy is read

A model that tested [the new search for attempts](../attempts-on-their-way.md) had two kinds of worker, of which one was late, and an audit of all jobs. The audit's take made the late workers' attempts count.

The search knew only that some take had got the attempt. It now keeps the port, and one that only gives out copies does not count. `SilentWorkerTest` and `audit_fails_job_of_late_workers` show it.
