# Saved puts lost their order in a failover

**Found by** an independent model tester who checked a record of clients' requests (`faults/progress/saved_puts_lose_order.py`).

**How it showed.** Ten saved high puts came out in reverse after their server was killed.

**Cause.** The log had no order of arrival. A new leader queued the clients as they had first used the port.

**Fix.** The log has the time of day since which a client's first saved request has had its place, and the next leader gives it that place. A leader's time never
lags one that it has read, so saved requests keep their order among themselves whatever the clocks say. A wrong clock still [affected](fast-clock-reorders-writers.md) how they compare with another shard's.

**Rejected on paper.** The order of the records in the log. Snapshots and redeploys lose it, and it does not compare with a repeat's stated age, or with another shard's requests.

**Cost.** A new effect in format 4 of a shard's records: about 15 bytes for each client that is left waiting at a saving port, in a record that is written anyway.

**Test.** `OrderTest.savedPutsKeepTheirOrderThroughFailovers`, with clocks an hour out, a snapshot and a second shard.
