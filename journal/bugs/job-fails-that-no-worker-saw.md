# A job fails that no worker saw

A model that tested 0.6.0 put a `fifo` behind `work` and started the workers late. The job left by `failed` with three times "lease expired", and its handler then ran three times. Renaming the port did the same.

An attempt kept its lease in a buffer only if it was a retry, and a take had confirmed at the port before. The manual listed that as a proven limit, and a test demanded it.

Now [any attempt keeps its lease while it lies on its way](../attempts-on-their-way.md), which also has the costs. `SilentWorkerTest` and `job_fails_that_no_worker_saw` show it.
