# A filtered job circles for ever before a router

A model that tested [the new search for attempts](../attempts-on-their-way.md) dropped a job by a filter behind a join, before a router with a port at which no take waited. It was given again in every lease.

A router was treated like a `lossy`, so the filter was blamed only if takes had waited at every port. A router loses nothing. `SilentWorkerTest` and `job_circles_before_router` show it.
