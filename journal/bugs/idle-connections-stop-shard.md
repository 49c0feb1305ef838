# Idle connections stopped a shard

**Found by** an independent model tester of the whole product, as a lead (`faults/isolation/idle_connections_stop_shard.py`).

**How it showed.** With a limit of 1,024 open files, a client that leaked HTTP connections stopped the shard until they closed.

**Cause.** Nothing bounded clients' connections. They took the files that the log needs, and with a higher limit would have taken the heap: 3 KB each over HTTP, and 6 KB over gRPC.

**Fix.** Both listeners share one limit, which follows from the heap and the open files. At the limit the HTTP connection that has been idle longest makes room, so a leak shuts nobody out.

**Test.** `ConnectionsTest`.
