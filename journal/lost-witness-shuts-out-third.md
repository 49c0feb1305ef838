# Two intact copies refuse each other when the partner and the witness are both down

**Found by** an independent model tester of the core (`faults/lost_witness_shuts_out_third.py`). It is open.

**How it shows.** One copy pauses for 4 s. A second copy's server and a fourth server die together, and the first wakes. The two copies that are left have no leader until either dead server starts.

**Cause.** The survivor has [promised](two-copies-serve.md) to deal only with its partner, and only the partner or the witness can free it.

**Why it stays.** The survivor cannot tell that they are dead. If they are only cut off and it frees itself, they go on vouching for it, and its old disk then loses an item (`HOLDER_FREES` in `spec/promise.pml`).
Without promises, any one crash while a copy is away would stop the shard. That takes two faults, and this takes three, on three machines.
