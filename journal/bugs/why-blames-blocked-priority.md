# `why` said that a high input could flow while a full `join` blocked it

**Found by** an independent model tester of the core (`faults/operations/why_blames_blocked_priority.py`).

**How it showed.** A high put waited at a full join, and `why` at the low input said only "high has priority, and can flow".

**Cause.** The ends on which `Explainer` judged rivals left out a join's room and the limits on bytes, so a rival always fitted.

**Fix.** They pass both on. A buffer that has turned a rival down is named if the supposed item would go there too.

**Test.** `FullJoinTest.whyNamesTheJoinAndNotTheHighPutThatItBlocks`.
