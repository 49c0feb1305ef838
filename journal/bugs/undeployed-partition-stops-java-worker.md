# A partition that is undeployed stops a Java worker

A model that tested 0.6.0 found it, with `undeployed_partition_stops_java_worker`. The worker ran on, and did 2 to 41 of 146 jobs.

**Cause.** The missing partition's error ended every reader, writer and caller of `NAME/PORT`, in all libraries. Workers opened theirs again and again, and Java's seldom took a job in between.

**Fix.** A server tells a library that routes to try again, for as long as another partition is deployed. So the partition is down to it, and its session goes on once that is back. This also mends the libraries of 0.6.0.

**Test.** `test_a_partition_that_is_undeployed_counts_as_down`.

**Cost.** An untimed put for that partition waits, where it failed as `NOT_FOUND`. `NAME@i/PORT` still fails.
