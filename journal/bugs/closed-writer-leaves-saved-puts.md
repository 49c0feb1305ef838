# A writer that closed during a failover left its puts saved

**Found by** an independent model tester of the clients. A put fired 12 s after `close()` had returned, in all three libraries.

**Cause.** `leave` holds for one stream, and the next repeated the puts without it.

**Fix.** Later streams open without `reconnects`. A second `leave` would have taken out another session's pin.

**Tests.** `test_reopening.py`, `closed_writer_leaves_saved_puts`.
