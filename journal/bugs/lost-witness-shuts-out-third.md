# Two intact copies refuse each other when the partner and the witness are both down

**Found by** an independent model tester of the core (`faults/progress/lost_witness_shuts_out_third.py`). It is open.

**How it shows.** One copy pauses for 4 s. A second copy's server and a fourth server die together, and the first wakes. The two copies that are left have no leader until either dead server starts.

**Cause.** The survivor has [promised](../two-copies-serve.md) to deal only with its partner, and only the partner or the witness can free it.

**Why it stays.** The survivor cannot tell that they are dead. If they are only cut off and it frees itself, they go on vouching for it, and its old disk then loses an item (`HOLDER_FREES` in `spec/promise.pml`).
Without promises, any one crash while a copy is away would stop the shard. That takes two faults, and this takes three, on three machines.

**A second look.** The claim holds wherever another server is the witness. [The copy's own machine](restart-while-site-is-cut.md) as the only witness would end this bug, but then a machine that crashes while a copy is away
would stop the shard, which again takes only two faults. So that witness is used only where no other is, and there this bug cannot happen.

**What was fixed.** `status` said only that the survivor waited for a leader. It now names the partner and the witness, either of which can free it (`PairingTest.aCopyThatCannotGetFreeSaysWhomItWaitsFor`).
