# A job that is stuck in a bag or a join stalls another

A model that reviewed 0.6.0 sent jobs through a `bag` and a `lossy`. One job fitted nothing and stayed. The `lossy` dropped another job's retry, which then kept its lease for good.

The search took a table's oldest row for the front of a queue, but rows leave in any order. Now [each kind of buffer says whether it holds the ticket](../attempts-on-their-way.md).
`SilentWorkerTest` and `stuck_item_stalls_other_job` show it. A join's rows that were on disk when its leader first looked still count as a queue, until they leave or are late.
