# Over 1,024 writers at a full `join` kept its partner out

**Found by** an independent model tester of the core (`faults/progress/crowded_join_starves_partner.py`).

**How it showed.** A full join held half a group, and 1,100 writers waited with other keys, beside a priority or a `lossy`. The group's partner heard `unknown` after 10 s and hundreds of discarded searches.

**Cause.** A search on another thread notes each item that the join turned down, to check afterwards that it still would. To bound memory it kept 1,024. With more, it trusted no step that had a reason, and searched again.

**Fix.** The limit is gone. The snapshot keeps only each item's key (`LiveEnd.groupGauge`), and checks them all.

**Not chosen.** With a count of the join's changes, a busy join could still starve the step. Keeping all items could fill the heap, since transformers may have made them.

**Test.** `FullJoinTest.thePartnerGetsInPastACrowdThatIsTurnedDown`.
