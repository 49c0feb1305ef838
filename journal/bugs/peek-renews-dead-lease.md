# A peek renewed a dead client's lease

**Open.**

- **Found by** an independent model tester of the clients and connectors.
- **Promise.** A saved request without a timeout ends 10 s after the last sign of its client, and a peek only reads.
- **How it showed.** A writer died with its leader. With a peek every 2 s, its put fired 20 s after the failover. Wrong in 2 runs of 2; the control passed.
- **Cause** (by reading). A peek opens a session, and `DurableWaiting.noteSign` restarts the lease whenever one comes or goes.
- **Suggested fix.** Do not count a session that only reads as a sign.
- **Script.** `faults/delayed_or_refused/peek_renews_dead_lease.py`
