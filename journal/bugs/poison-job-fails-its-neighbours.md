# A job that killed its worker failed seven sound ones

- **Found by** a model tester of 0.5.0, with eight handlers and one job that ends the process.
- **Cause.** All eight leases ended together, so the same eight jobs were given out together until none had a try left.
- **Fix.** A job whose lease ran out [runs by itself](../confirmed-retries.md#what-the-libraries-do), and only then does its attempt count.
- **Tests.** `poison_job_fails_its_neighbours`; `test_a_job_that_kills_its_worker_fails_no_other` and `test_runs_a_job_whose_lease_ran_out_by_itself` in each library.
