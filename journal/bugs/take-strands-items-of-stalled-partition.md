# `take` exits with 0, and strands the items of a partition that stalled

A model that tested 0.6.0 found it, with `take_strands_items_of_stalled_partition`. Hundreds of items lay under a `cli-` name that was never printed.

**Cause.** A reader asks the other partitions in place of one that is silent, as it must. Once its callers were served, nobody asked what became of the silent takes.

**Fix.** A session counts what it leaves: unacknowledged items, and takes that got no answer. The command asks that at its end, whatever its callers heard, and then names `collect` and exits with 3.
A worker had the same gap: a job that such a take brought late lay unrenewed until a handler asked. It now gets the surplus at once.

**Test.** `test_the_command_names_the_takes_that_it_leaves_at_a_stalled_partition`, `test_a_job_that_a_stalled_take_brings_late_is_renewed`.

**Cost.** `take` without a name exits with 3, and not 1, when its output closes on items that it has taken.
