# A fork that moved behind held items skewed its join

**Found by** an independent model tester of changes (`faults/faithful/moved_fork_skews_join.py`), who attacked [the fix for new joins](change-skews-join.md).

**How it showed.** A branch forked off before a queue, and a change moved the fork behind it. The held items passed the fork twice, so every later pair was wrong, or a window lost credits for good.

**Cause.** A change was refused only if a holder came to lie in more branches than before. Fewer are safe only if the join goes too. A join that moves in front of the holder had the same fault.

**Fix.** `Joins` also counts the joins of a holder's stream in whose branches it does not lie. A change is refused if that count rises while the holder's branches get fewer.

**Cost.** A change that removes one join and adds another elsewhere on the stream needs the items taken first, or two steps.

**Test.** `InheritanceTest.norDoTheyLeaveAJoinThatStays`.
