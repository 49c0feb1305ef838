# A rejected value fails earlier puts

**Found by** an independent model tester of [the fix for gathered puts](gathered-puts-change-numbers.md), which caused it. Record 9 was too large. Records 5 to 8 failed too, and the error named seq 5. Nothing was lost.

**Cause.** The writer stops at the next free number, and refuses all puts that wait for the window. By reading, TypeScript does the same.

**Still open.** The rejection should wait its turn behind them. That is not built, and the fix stays, since the bug before it lost records.

**Test.** `gathered_put_blames_good_record`, expected to fail.
