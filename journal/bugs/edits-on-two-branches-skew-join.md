# Edits on opposite sides of two joined buffers skewed the join

**Found by** an independent model tester of changes (`faults/faithful/edits_on_two_branches_skew_join.py`). 0.2.0 has it too.

**How it showed.** Two queues held 1, 2 and 3, and a `binop` joined them. A change put a filter before one and behind the other. The reader got `[2,3]`, and every later pair was wrong.

**Cause.** Each holder was judged alone. One passed since its items end as in the old connector, and the other since they end as in the new.

**Fix.** The way into a holder now counts as changed if that into a holder in another branch of one of its joins is. So its way out must stay, in this change and in later ones until its items have left.
That also holds where the branches come from different put ports.

**Cost.** Such a change needs the items taken first.

**Test.** `InheritanceTest.theBranchesOfAJoinAreNotEditedOnOppositeSides`.
