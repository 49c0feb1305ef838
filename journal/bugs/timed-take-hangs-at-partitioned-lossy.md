# A timed `take` hangs behind a partitioned `lossy`

A model that tested [standing takes](../standing-takes.md) found it before their release, with `timed_take_hangs_at_partitioned_lossy`.

**Cause.** A partition whose verdict came first got a new take with no timeout. The command's caller then stayed for that take's answer, and nobody cancelled it.

**Fix.** When callers stay only for takes that are out, those are cancelled.

**Test.** `test_the_commands_standing_takes_end_though_one_verdict_is_slower`.

**Cost.** One more round trip for such a refusal.
