# A loop that multiplied its items ignored `--max-bytes`

**Found by** an independent model tester of recent fixes, before any release had it. With a limit of 1 MiB, one put of 10 KB became over 200 MB in 8 s.

**Cause.** An [attempt to keep growing items moving](growing-items-stop-at-ceiling.md) freed buffers from the ceiling if they were in a loop or before a channel of two inputs.

**Fix.** That is undone. Every long buffer closes at twice the limit and 8 MiB.

**Test.** `TinyLimitsTest.aLoopThatMultipliesItsItemsIsBounded`, `soDoTheyBeforeAChannelOfTwoInputs`, and `growing_loop_ignores_max_bytes`.
