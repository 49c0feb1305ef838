# One broken link stopped buffers and steps

**Found by** an independent model tester (`faults/progress/broken_link_stops_buffer.py`).

**How it showed.** Only the link between sites a and b was cut. Buffers and steps across it stopped, requests that b forwarded to a hung, and `status` called the server at b down.

**Cause.** Each leader kept its majority through site c, so none handed over, and servers spoke only directly.

**Fix.** It is in the transport, so it covers every kind of message. When a dial fails, `Scouts` ask up to three neighbours to pass a small message to the peer and back. If one returns, the connection is dialled through
that neighbour, whose `Relay` copies bytes both ways. Hellos, order, losses and the failure detector stay end to end. Both ends try the direct address every 1.5 s, and go back to it when it answers.

Only connections that have lasted 2 s are used, so that links which heal together are not bypassed. A relay dials only servers that it is connected to.

**Not built.** Handing leadership to a copy that reaches both would break placement rules, and would help neither forwarding nor `status`. Relaying single messages would reorder them when the route changes.

**Cost.** The peer protocol changes. What crosses a silently broken link waits about 3 s, and then has the longer way's latency. The return to the direct link is one lost connection. A path through two other servers is not used.

**Tests.** `TransportTest`, with and without TLS, and `BrokenLinksTest`. `WhyTest` and `GroupTest` had used one cut link to keep two servers apart. The first's case moved to `BrokenLinksTest`, where four servers form a chain, and the second drops the leader's messages.
