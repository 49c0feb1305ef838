# A change forgot which leases were cancelled

**How it showed.** A job was cancelled, and its connector was changed while the buffer held nothing else. The job's `extend` then completed, so its handler ran on.

**Cause.** A change hands on only buffers that hold items, and a cancelled lease is none.

**Fix.** A `cancellablejobs` crosses whole even when it is empty, as a log does.

**Test.** `faults/faithful/change_forgets_cancelled_lease.py`, and `OrderBook` in the cluster simulator.
