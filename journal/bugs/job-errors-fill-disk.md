# Jobs' errors fill the disk

**Found by** an independent model tester, with `faults/isolation/job_errors_fill_disk.py`. Errors of 500 KB, of jobs that were postponed, used up
a disk's reserve and stopped another connector.

**Cause.** The disk's limit held back only steps. Results left their queue at once, so it never met the limit, and what they were added to was not asked.
The same held for large values of jobs that were already leased, and for partners at a `join`.

**Fix.** No new job is offered once the errors have their share of the disk. When the disk is well into its reserve, a result or partner waits if the queue
that it would grow is over its share. A job's lease does not end while its result waits, and [other results go by](waiting-error-blocks-results.md). Reading the output, a purge or more space ends the wait.

**Not chosen.** Cutting errors to a marker, which alters what was acknowledged.

**Tests.** `KeyedGrowthTest.resultsWaitForAFullDisk` and `partnersWaitForAFullDisk`.
