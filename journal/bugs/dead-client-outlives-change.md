# A dead client's request outlived a change

**Found by** an independent model tester (`faults/delayed_or_refused/dead_client_outlives_change.py`). No release has it.

**How it showed.** A library's client died between a change's redirect and its reconnect. 3 s later its put fired at a `sync`, and its take swallowed a queue's item.

**Cause.** [A change passed on each client's first request](../change-keeps-ports-open.md) at ports that save none, to keep the order of service. The new part let it wait for its timeout or a lease.
A forwarder holds an HTTP client's connection throughout, and withdraws by ticket. A stream ends at the redirect, so nobody saw its client die. The design knew of that one item, and wrongly took it for harmless.

**Fix.** Only a request with a ticket is passed on. A stream's request gets its place back by `waited_ms`, as after a failover.

| Rejected on paper | Why |
|---|---|
| Pass it on, but offer it only once it is repeated | Younger requests pass it meanwhile all the same, so it adds a state for what `waited_ms` does already. |
| Also hold younger requests until then | A dead client would stop the port until a timer ran out. |

**Left.** As in 0.3.0, a younger request can be served before a redirected stream has repeated its older one. [Since fixed](../change-awaits-streams.md).

**Tests.** `ChangeTest.aClosedStreamsTakeAtAPlainPortGetsNoItem` and `norDoesItsPutFire` failed at the three stages from the freeze on. `SavedOrderTest` has the order for both kinds of client.
