# Finished jobs counted towards --max-bytes

**Found by** an independent model tester of changes. A connector that held two small jobs refused writers at 16 MiB.

**Cause.** A job that waits for its key keeps all later ones in the inlet. It was moved out only past 64 MiB, which the limit kept out of reach.
The gaps in the private queue of a `join` or `jobs` counted too, and so did the copies that `work` offers.

**Fix.** It is moved out at a sixteenth of the limit, and whenever the inlet meets a limit. The gaps and copies do not count. See [the rule](../limits-stop-new-work.md).

**Test.** `TinyLimitsTest.jobsThatHaveLeftDoNotCount`, and `faults/progress/finished_jobs_fill_max_bytes.py`.
