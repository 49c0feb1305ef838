# A full rate limit raises a critical alert

A model that reviewed 0.6.0 used up the permits of the manual's rate limit. `tidelock_backlog_limit` stayed 1 with no writer waiting, so `TidelockBacklogHoldsWritersBack` would page.

The metric was set for any buffer whose places were taken. Now it leaves out one in which nothing is ready to leave, if no put waits at its connector. Writers at another server's shards are taken to wait.
`full_rate_limit_raises_alert` shows it, and `absent_reader_goes_unseen` that a true backlog still counts.
