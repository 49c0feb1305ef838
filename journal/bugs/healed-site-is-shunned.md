# Two intact sites refused each other

**Found by** an independent model tester of replication (`faults/progress/healed_site_is_shunned.py`).

**How it showed.** Four servers, at sites a, b, c and a. Site c was cut off for 4 s. Then site a was lost and c came back. The copies at b and c had never
restarted and reached each other, and no shard had a leader until a returned.

**Cause.** While c was away, b's copy [promised](../two-copies-serve.md) to deal only with its partner at a, and took the other server at a for its witness.
Only those two could free it, and one failure took both.

**Fix.** `FitWitnesses` offers no witness on the partner's machine or at its site, unless that place also has this copy or the third, in which case its loss
leaves no majority anyway.

**Cost.** In exactly that layout, b has no witness while c is away. If b's server then *crashes*, its shards wait for c, where they used to go on
(`faults/progress/restart_while_site_is_cut.py --servers 4 --fault kill`). A planned restart still works, and so does a crash if b has a second machine.
A [later fix](restart-while-site-is-cut.md) covers a crash of b's process, so the rest of this page is about a crash of its machine.

No protocol can serve in both cases. Take these two histories, which both begin with c cut off:

1. b crashes and starts again with its disk.
2. a is cut off, c returns, and b and c confirm an item. b's disk is put back to what it was before. c is cut off, a returns, and b starts.

The servers at a and the restarted b see the same in both. If b may go on with c in the second history, then it must wait in the first, or the item is lost. `spec/promise.pml` shows that as
`HOLDER_FREES`. Going on after the loss of a site is the more basic promise, so that one was kept.

**Not built.** A promise that lapses with time would serve both cases in part, but an old disk would then be safe only while clocks run at one rate.

**Test.** `FitWitnessesTest`.
