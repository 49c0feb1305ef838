# An untimed Java call fails if its partition was down when the caller opened

A model that tested 0.6.0 found it, with `java_call_fails_at_down_partition`.

**Cause.** The caller needed the request's number to await its reply, so it waited for the partition to open, for the connect timeout.

**Fix.** A put tells its number when it gets one, before it is sent. Python's and TypeScript's callers use that too. They had held every unknown reply until all earlier calls knew their numbers, so one blocked call kept `done` back.
A reply that is nested over 1,000 deep now finds its call too.

**Test.** `test_a_call_waits_for_its_partition_and_holds_up_no_other`, `test_a_stray_reply_is_acknowledged_beside_a_call_that_is_blocked`.

**Cost.** None.
