# Which endings withdraw a saved request

**Problem.** Once requests are saved, only a client's own close to a live server may withdraw one. In 0.1.0 every ending of a session was
one `close()`: a forwarder's death, a keepalive timeout, a shed stream and a shutdown alike. A take whose forwarder was killed stopped
counting at once, and a `lossy` dropped the next item. This came from reading the code and from fault scripts, not from load.

**gRPC.** The status that gRPC gives a stream's tracer tells a reset and a closed socket from its own keepalive and shutdown, the last three
only by their text. Unknown text detaches, which is the safe side, and `StreamEndingsTest` pins each case.

**A server that wakes.** A socket does not say when it was closed. A deposed leader cannot save a withdrawal anyway, but a lone server, a
cluster frozen as a whole and any forwarder can. So the [failure detector's tick](peer-transport.md#the-failure-detector) notes stalls of over 0.5 s, and closes found within 0.5 s of one detach. The
clock can only make a request wait longer, until its timeout or lease.

**Clients that reconnect.** The libraries cancel a stream after 10 s of silence. The reset reaches a live leader when the partition heals.

| Option | Verdict |
|---|---|
| No reset ever withdraws | A plain gRPC client's cancel must. Not built. |
| Say "I am moving on" before the reset | The message queues behind the stall, and the reset discards it. Not built. |
| Say so at `open` (`reconnects`) | Chosen: one line in each library. They end requests with `cancel`, and a dead process closes its socket. |

The first version (3bd9de2) still let a half-close withdraw. `clients/conformance/test_waiting.py` passed for Java and both Python clients,
and lost the item for TypeScript: Node half-closes a stream before it resets it.

**HTTP.** Cancelling the call to the leader cannot be the withdrawal: the leader sees the same when the forwarder dies, and a successor sees
nothing.

| Option | Verdict |
|---|---|
| Repeat the request at the new leader, and close it | Keeps the value in memory, and the repeat replaces a later one's terms. Not built. |
| Withdraw by `seq` unless a session waits | A cut-off forwarder's late withdrawal ends a repeat that is detached just then. `spec/waiting.pml` fails so without `TICKET`. |
| Withdraw by a ticket that is saved with the request | Chosen. It is repeated until saved, and costs a closed request one more exchange. |

**What is left.** The last copy of a request to arrive sets its timeout and ticket, even one that was long delayed. A reset that a proxy or
firewall makes looks like the client's death, and withdraws.
