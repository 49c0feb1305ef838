# `take` calls a partition empty that is down

A model that tested 0.6.0 found it, with `take_calls_down_partition_empty`. `take --timeout` said "refused (timeout)" and exited with 1, while that partition held an item.

**Cause.** A Java callback must hear a last word after an `Unknown`, and the gathering made one up.

**Fix.** The last word waits for that partition's verdict, or for a cancel. The command reports the `Unknown` that made it give up, and not the refusal that its own cancel brought.

**Test.** `test_the_command_does_not_call_a_partition_empty_that_is_down`.

**Cost.** None.
