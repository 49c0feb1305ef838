# Bad result fails other jobs

- **Found by** an independent model tester. Seven jobs whose handlers had succeeded left by `failed`, because of an eighth one's result.
- **Cause.** A report behind a rejected one fails with the same code, which the worker took for its own verdict.
- **Fix.** Such a report is put again on the next session, in all three libraries. The library knows it by the start of the message that it wrote itself.
- **Cost.** None known. No test reaches the Java worker's branch.
- **Tests.** `faults/clients/bad_result_fails_other_jobs.py`, and `test_a_rejected_result_costs_no_other_job_a_try`.
