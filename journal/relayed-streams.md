# A stream is relayed to a leader that its client cannot reach

**Problem.** A server could only redirect a stream. Behind a load balancer or a forwarded port, that named an address which the client cannot dial, so two ports in three never opened. HTTP was already forwarded.

| Choice | Rejected | Why |
|---|---|---|
| Messages go over the peer connection, and the leader serves them as a gRPC call. | A gRPC proxy to the leader's client port. | That port may be the very thing that is hidden. The leader would also take the proxy's crash for its clients' close, which withdraws saved requests. |
| The relay repeats nothing, and ends with a redirect. | It follows the leader, as HTTP's forwarder does. | That would be a fourth copy of a library's session. Exactly-once and generations now need no new argument. |
| The client asks, and names the leader that it misses. | A flag once a search has lasted 1 s; or a list of the servers that have failed it. | After a slow election or a power cut, every client would be relayed just when the servers are busiest. |
| The leader checks the token again. | It trusts the relay. | It is the same code as for any stream. |
| A window for each stream, and another for each peer. | Only the first. | Thousands of streams could queue 256 MB, at which the transport closes the connection that Raft uses. |

Only the chosen design was built. A direct stream pays one more look at who leads when it opens, and nothing for a request.

## What went wrong

- **Relays hid a hidden leader.** Clients stopped complaining once they were served, before the 2 s that demote. A relayed request now counts as a complaint.
- **That would have demoted servers behind every forwarded port.** Only a client that dialled an advertised address counts, which `:authority` shows, and most peers must have such clients.
- **A failover behind a load balancer took 4.6 s** if the advertised addresses were silent. The guess was that a client tried the dead leader and then the new one, for a second each.
  Any client whose address is not its leader's own now asks for a relay at once. That did not help. A trace showed why: `bench` also gives its clients the servers' own addresses. When the balancer's
  connection broke, they asked one of those in its place. They now ask both.
- **A paused server behind a load balancer** leaves a client no second address to ask. It now dials again after 1 s of silence, but only once in 30 s, or a slow way would never carry anything.

## Runs

`faults/progress/one_address_serves_all.py`: 320 clients and 500 puts a second, through a proxy in Python, on four cores of a busy machine. Each row is one run. None had a violation or a demotion.

| Way in | Advertised addresses | A leader is | p50 | Longest wait |
|---|---|---|---|---|
| A forwarded port | Refuse | Killed | 35 ms | 0.6 s |
| A load balancer | Silent | Killed | 10 ms | 4.6 s |
| The same, asking for a relay at once | Silent | Killed | 19 ms | 4.9 s |
| The same | Refuse | Paused | 109 ms | 12.3 s |
| The same, going straight back to it after a redirect | Silent | Killed | 21 ms | 4.9 s |
| The same, asking it again though it has failed | Silent | Killed | 19 ms | 1.2 s |
| A forwarded port | Silent | Paused | 10 ms | 1.0 s |

The 12.3 s were [a bug](bugs/dead-way-delays-put.md).
An item of 2 MB crossed 80 KB/s and a relay once, each way and in each language.

The most that a relay can carry has not been measured.

## What a client does

One address is enough, such as a load balancer's or a forwarded port. When a port's leader refuses the connection, or does not answer within 1 s, the client has the server that named it
*relay* the stream. All promises hold, and the leader checks the token. With TLS, the servers' certificates must name the host that you dial.

A relay adds a round trip between the two servers. The client goes on dialling the leader, at gaps that grow from 1 s to 30 s, and moves there once it gets through. If the way to a leader fails in mid-session
and other clients still reach it, the relay begins after about 1.5 s. A load balancer is [dialled again](slow-transfers.md#asking-the-leader) after 1 s of silence.
