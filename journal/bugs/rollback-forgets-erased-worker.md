# A leader of 0.6.0 does not find an erased worker

A model that tested upgrades found it, before the release. A worker's number was [kept among the retired names](erased-worker-repeats-report.md#how-long-the-number-is-kept) at level 3, where 0.6.0 does not look. Its finished report was then dropped.

That now waits for level 4. `rollback_forgets_erased_worker` shows it.
