# A partition that is down stops a worker at all others

A model that tested 0.6.0 found it, with `down_partition_stops_worker`, in each library. Its lead, that a lapsed job's confirmation does the same, was true too.

**Cause.** Three waits were the whole worker's: the limit on unanswered reports, the lapsed job's turn, and in Java the room for reports and the end of cancelled takes.

**Fix.** Each partition has its own limit of twice the handlers, from take to answered report, and is not asked while that is reached. A lapsed job whose confirmation has had no answer for a second stands aside, and runs alone once that comes.
Python's and TypeScript's workers now have a task for each job, as Java's had a lease, and not a loop for each handler.
The command `put` had the same fault: it gave up on a partition that did not open in 10 s, and then stopped reading for all. Without a timeout it now waits.

**Test.** `test_reports_that_one_partition_does_not_answer_stop_only_its_jobs`, `test_a_lapsed_job_that_awaits_its_partition_stops_no_other`, `test_the_command_puts_to_the_others_for_as_long_as_a_partition_is_down`.

**Cost.** A job that stands aside is confirmed while others run. If one of those kills the worker just then, it loses a try.
