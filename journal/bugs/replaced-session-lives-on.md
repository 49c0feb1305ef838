# A replaced session came back after a failover

**Found by** an independent model tester (`faults/exactly_once/replaced_session_lives_on.py`).

**How it showed.** A service hung, its port failed over or moved, and a replacement opened its name. When the first woke, both got every item,
and 41 acknowledged puts gave 21 items.

**Cause.** A resume ended only the sessions that the leader had just then, and left nothing in the log. A reconnecting stream looked like any other.

**Fix.** Each resume begins a saved *generation* of the name. The client picks its number, and shows it on every later stream. A stream that shows
another is ended. Generations travel with the port's ledgers, so they outlast failovers, moves, changes and undeploys. A name without a ledger
keeps its generation in a tombstone, of which a port has the latest 1,024.

**Cost.** Record format 4, and a field in `open` and `opened`. Up to about 100 KB for a port with many passing clients, which the shard's budget does not count.

**Test.** `GenerationsTest`; `spec/sessions.pml`; `Ghost` in the simulator, with the planted bug `admit-replaced-session`; and
`test_a_hung_session_that_was_replaced_during_a_failover_stays_ended` for the three clients.

**What stays.** A client of 0.2.0 or 0.1.0 shows no generation. Its reconnect is byte for byte the opening of a session that shares the name on purpose,
so no server can turn it away. Its resume does end newer clients' sessions for good.

**Set aside.** Ordered generations, which need a counter that outlives every name, and a round trip before each resume to tell a late attempt from a new one.

**Since 0.4.0**, [old libraries are refused](../requests-carry-generations.md#old-libraries) where they can be told from later ones.
