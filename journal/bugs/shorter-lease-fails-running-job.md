# A shorter lease failed a job that was running well

**What was wrong.** A change cut the lease from an hour to 3 s. A healthy worker renewed by its ticket's hour, so its job left by `failed`.

**Cause.** The buffer applied its present lease to every attempt.

**Fix.** An attempt's lease is never shorter than its ticket tells. A leased row has that as a fourth mark, and leases are kept in the order of their ends.

**Cost.** A few bytes of log for each attempt. 0.4.0 passes over the mark, so no level changed, and attempts that it began or renewed are not protected.

**How it was found.** The journal admitted it, and an independent model tester showed it. `DeployTest.aRunningJobKeepsTheLeaseThatItsWorkerWasTold` and `shorter_lease_fails_running_job` show it.
