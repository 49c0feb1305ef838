# Idle sessions rest, and a server keeps room

**Problem.** With 200,000 sessions of which 1,000 a second were active, a kill delayed puts by 10.7 s, and 2,664 of them never completed. Every session opened a new stream, and the survivor
that inherited a shard had no memory for them all. Neither `status` nor the client said so.

| Option | Verdict |
|---|---|
| Smaller streams | They only move the limit, and a failover still opens them all. |
| Reconnect only when next used | A failover is then cheap, but the survivor fills up later. |
| The server ends idle streams | Released libraries would open them again at once. |
| **The client ends its stream after 2 s of idleness, if its server is crowded** | Chosen. It needs nothing new of a server, so it works with 0.5.0. A server keeps about 500 idle streams, below which it calls nobody crowded. |
| Send the first put together with the opening | Not built. It would save a commit for a session that wakes, but the put would go to each copy that is asked. |
| **New sessions get three eighths of the pool** | Chosen, for sessions that cannot rest. Twice that is what the pool's rule of fairness leaves open to anyone. |

[The manual](../docs/internals/frames.md#idle-sessions) has the rules. A session at a port that saves requests never rests: if its end crossed a redirect, the port would await it for a lease.

**Result.** `benchmarks/sessions` on 32 cores, one run: 200,000 sessions opened in 8.5 s, each server had about 1,130 streams, and the longest wait at the kill was 188 ms. On four cores of an overloaded machine it was 1,171 ms,
and all puts completed. That run kept 4,096 idle lanes at a port, where the first had 1,024. In `failover_shuts_sessions_out`, readers that cannot rest fill three heaps of 256 MB, and all 4,043 of a killed server get their items.

**The price.** A server admits three eighths as many sessions that do not rest: about 12,000 of gRPC for each GiB of heap.
One that inherits the shards of two full servers can still turn sessions away until it has handed one on.
