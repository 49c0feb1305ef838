# Traffic between servers

**Problem.** Raft groups, engines and calls share the way to each peer. A 64 MB message must not hold up heartbeats, and a
silent server must be noticed soon but never wrongly. On two-core virtual machines a wake-up costs about 400 µs and a message
within a burst about 20, so the number of packets and wake-ups matters more than the bytes.

## Connections

| Option | Outcome |
|---|---|
| One dialled connection for each direction, on threads of their own (df206b7) | Replaced. TCP's acknowledgements and our receipts were packets of their own. A reply could be lost while the asker's connection looked healthy, which took a field in the hello to mend. |
| One two-way connection on the server's loop, written once at the end of each cycle (b5c52ef) | Chosen. Acknowledgements ride on replies, and a loss is one event. |

- Messages travel in 64 KiB chunks, and channels take turns. Votes and replies to appends have a channel of their own. A
  payload is copied once into the socket's buffer and once out of it. A peer that falls 256 MiB behind loses its connection.
- Either side dials. The server with the lesser id chooses the connection, and the other sends nothing until it has heard the
  choice. So crossing dials lose no message. Two other ways were considered and not built: letting both send and then moving
  one stream across, which needs a drain to keep the order; and declining a dial while one's own is under way, which starves
  the peer if one's own can never succeed.
- A hello carries a number for the sender's run and a count of its lost connections. That tells a restart or a redial, which
  replaces the present connection, from a crossing dial or one that waited in a backlog.

The price is that a one-way cut ends both directions once the side that hears nothing hangs up, after 1.2 s. Real loss in one
direction stops TCP in both anyway.

## The failure detector

Any bytes are a sign of life. A server is suspected after 400 ms without any, and at once if its connection closes or is refused.

- A server that has had a message and sent nothing since sends one byte, 50 to 150 ms later. So a slow fsync does not look
  like silence, and an idle connection carries nothing.
- One tick, every 100 ms, serves all peers. It falls on the same instants as Raft's heartbeats, so a leader's receipts cost no
  packet and no wake-up. A timer of exactly 100 ms for each receipt would race with the next heartbeat.
- Silence is measured on a clock that stops while the tick is overdue (`WakingClock`). After a collection or a SIGSTOP, the
  sockets are thus read before anybody is judged, with no grace period.
- Patience [grows when stalls recur](overload-and-faults.md): for all peers if the stalls are this server's, and otherwise only
  for the peer that answers late.
- The connection is closed 800 ms after the suspicion, since closing loses messages and a suspicion may be wrong.

One run of `benchmarks/failover 1000` just after 09c9fc1, on a 32-core machine with a load average of 60 to 85, gave these longest
waits, and no violation. The machine alone caused 205 ms.

| kill | return | pause | cut | mute | deaf |
|---|---|---|---|---|---|
| 688 ms | 79 ms | 619 ms | 741 ms | 758 ms | 668 ms |

The catalog's roster keeps its own seconds-long measure of presence. Its heartbeats are held for a second or more, so that a
thousand idle servers cost little, and a server that is not expected to send cannot be judged by this detector.

## Calls

`Calls` is the only layer of requests and replies, and lies on one-way messages. One alarm serves all deadlines. A call that is
cancelled or times out cancels its handler, and so does a lost connection. Ids start at random, so a reply meant for an earlier
run matches nothing.

## Waiting for a leader

Held clients, forwarded requests and calls to a leader polled at 10, 25 and 100 ms. They now wake when the leader's claim
arrives (`Leaders.news`, eda2b0f). A claim or a question can be lost, so they also look again every 100 ms.

## Idle cost

With 0.1.0's Raft library, four groups on three servers took 3.8 to 4.8% of a core each (3f24591), and 1.6 to 1.7% once one timer
sent the heartbeats of all groups (8b884e6). The cost was in waking threads, over 400 times a second. That is why the tick and
the heartbeats share their instants.
