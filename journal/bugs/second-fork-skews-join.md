# A fork on an older branch went unnoticed

**Found by** an independent model tester of [the second fix](wider-fork-skews-join.md) (`second_fork_skews_join`, its test).

**Cause and fix** are those of [an edited flag](edited-flag-skews-join.md).
