# A Python worker holds a job for good

A model that tested 0.6.0 found it, with `python_worker_holds_job_for_good`: the handler's exception could not be printed, or no thread could start.

**Cause.** The program then sent its keeper no answer, and the keeper renewed the lease for ever. Java's worker did the same for such an exception, and TypeScript's crashed.

**Fix.** Every question gets an answer, if only an error, and the report of an error cannot fail. A job that finds no thread waits for one for up to a lease.

**Test.** `test_an_error_that_cannot_be_printed_is_reported`.

**Cost.** None.
