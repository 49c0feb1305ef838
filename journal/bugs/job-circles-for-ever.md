# A job circles for ever

A model that tested 0.6.0 gave a job on which an expression of an audit branch failed, and one that a filter behind a cell dropped. Each was given again in every lease and blocked its key. The first made a dead letter each time.

The search for the retry did not hear of dead letters, and let an item that had passed a cell pass every filter. So it took the retry for lost, which is free.

Now [dead letters are reported, and filters behind cells are run](../attempts-on-their-way.md). `SilentWorkerTest` and `job_circles_for_ever` show it. A job that vanishes behind a join fails one lease later than its tries alone would take.
