# A ticket told the lease from before a change

`jobs` writes offers ahead of its workers, and a change keeps them. Their tickets ended with the old lease, while the buffer applied the new one.
After a change from an hour to 3 s, a healthy worker that started later never renewed, and its job of 5 s left by `failed` with "lease expired".

An offer's row now has the lease that its ticket tells, and a leader that finds another there makes the offers again. Doing so in every term would need no field,
but would hold `work` back after each failover until no round is in doubt.

`faults/faithful/ticket_keeps_old_lease.py` shows it. A job that is running during the change [keeps its lease](shorter-lease-fails-running-job.md).
