# How the client leaves a silent server

The manual has [today's rules](../docs/internals/libraries.md#failover). This page has the reasons.

**Problem.** A killed server resets its sockets, but a paused or cut-off one says nothing, and TCP takes minutes to notice. No
put should wait over a second. Yet a busy server, or a garbage collection in the client, looks the same for a while, and moving
is costly: the session's waiting operations are withdrawn, and up to 32 MiB of puts are sent again.

**Options.** Only the last was built; the others were rejected on paper.

| Option | Why not, or why |
|---|---|
| gRPC keep-alive | Its shortest interval is 10 s. |
| Drop the stream after 400 ms of silence | Under overload every client would repeat its whole window at the server that is already behind, which makes it slower still. |
| Keep the stream, and ask the other copies beside it | A wrong suspicion costs one small stream every 75 ms, which is redirected to the server that the client already has. The client moves only when another server opens as leader. |

Two details matter. Silence is counted in ticks of the network thread, so a pause of the client counts as one tick. A channel that
fails is thrown away rather than reused, because gRPC's reconnection back-off grows to two minutes.

**Numbers.** `bench examples/hard/handoff.yaml --rate 2000` on 9 servers at three sites (4, 10 and 12 ms), on a shared 32-core
machine with a load average near 50, one run each, just before 82edb12:

| Fault | Longest wait of a put | Violations |
|---|---|---|
| SIGSTOP of one server for 4 s | 729 ms | 0 |
| kill -9 of one server | 220 ms | 0 |
| kill -9 of all nine, restarted a second later | 7.6 s | 0 |

`FailoverTest` shows that a server which is silent for 1.5 s and still leads is sent nothing twice.

**Wrong guess.** The client first tolerated "no such port" for 300 ms when opening, in case a server had not yet heard of a
deployment. Servers refresh their catalog before they give that answer, so the wait only slowed the error, and was removed.

## Waiting at the followers

**Problem.** With [our own Raft](own-raft.md) an election takes a few round trips, so the clients became the slower part. A traced client showed
that they polled. Each asked one copy every 75 ms, and a copy that still believed in the old leader sent it back there. Only then did it shake hands with the other.

| Option | Verdict |
|---|---|
| Suspect the leader sooner | Rejected on paper. A stall of 200 ms would start a handshake from every client. |
| Name the lost leader in `open`, and ask both copies at once | Chosen (c9a765e). They hold the streams until there is another leader. A wrong suspicion costs two streams a second, not thirteen. |
| Standby connections for every session | Rejected on paper. 6,000 clients would hold 18,000 sockets. |
| Standby connections from 100 outcomes a second | Chosen. The load bounds their number, and a quiet client's handshake overlaps the election. |
| Let the follower with more room win | Not built. It needs a delay or a figure in each vote, and the balancer already evens out followers. |

One pause of the busiest of three servers, with TLS and 10,000 puts a second, on a shared machine. The load average was about 100 and changed between the two runs,
so the election's own time does not compare. Times are in ms.

| | Before (2d21093) | After (c9a765e) |
|---|---|---|
| A new leader serves, after the pause | 544 | 424 |
| The median client is open there, after that | 30 | 19 |
| Streams that had to wait for a new connection | 27 of 107 | 0 of 62 |
| Longest wait of a put | 803 | 541 |

A second trace showed clients polling a follower that named a winner whose answer they already awaited. They now name that one as lost too (4017c19).

Dialling both copies at once made 3,451 new connections when one of three servers was killed under 6,000 clients. The Java client now makes one at a time, first to
the copy that wins a tie, and made 2,568. With all 32 cores of a busy machine, the longest wait was 1.2 s both ways.

**Not solved.** A failover still costs one or two connections for each displaced client, and a reader whose takes wait sends five pings a second. So with
thousands of clients on a few cores, its time grows with their number. On four cores that other work shared, it was 7.2 s at f345165, but puts had waited
11 s before the kill too.

## An old connection after a partition

On 80 machines, one client waited 4.5 s when a cut-off site returned (45d32f6). The likely cause, from reading the code: a stream was opened on a standby connection during the cut, and dropped
before it counted as silent, so the connection was kept with bytes in TCP's back-off. `TCP_USER_TIMEOUT` would cure that for every socket, but the server would take the reset for the client's
death, and withdraw its saved requests. So a stream on an old connection that is not greeted within 1 s dials afresh (da8ee43). Only the Java client does this. In two more cuts, the returns cost 373 and 512 ms, against 481 and 4,555.

## A crowd on four cores

With 6,000 clients and three servers on four cores, a kill costs 29 to 32 s. The election takes 0.16 s. The survivor that leads two shards then has 3,900 streams on one loop,
each with under two puts a second, so nothing batches, and it completes less than is offered. The guess was that it lacks threads. One run each, on three like machines at once:

| Build | Completed of 10,000 | Longest wait | p99 before the kill |
|---|---|---|---|
| 1f77b96 | 7,562 | 29.6 s | 0.3 s |
| The same, with threads by the machine's cores instead of the server's share | 9,771 | 38.0 s | 12 s |
| 080e06c, which had 8 to 9 s on other cores | 10,060 | 32.5 s | 9 s |

More threads complete more, but leave some clients behind even without a fault. This is open.

## Waits that were measured with 0.3.0 and earlier

`benchmarks/failover` runs Quaymark at 2,000 puts a second on nine servers at three sites (round trips of 4, 10 and 12 ms), and hits the server of
the busiest connector. This is one run of 0.3.0 (e3b528d) on an idle 32-core machine. [Real machines](../docs/real-machines.md) has larger ones.

| Event | Longest wait of any put |
|---|---|
| None | 92 ms |
| kill -9 of the server | 220 ms |
| It restarts | 170 ms |
| It is stopped for 15 s | 561 ms |
| It wakes | 444 ms |
| A site is cut off, and returns | 676 ms |

Clients that keep no [standby connection](../docs/clients.md#failover-and-networks) must each make one. Thousands of them on a few cores can take seconds, and the
survivors need room for them: with 6,000 clients and three servers on four cores, waits after a kill grew to 30 s with a build of 0.2.0. That is a [known issue](../README.md#known-issues).

With release 0.1.0, `benchmarks/soak` ran Quaymark at 2,000 puts a second on three servers for 30 minutes. From the tenth minute on, each server's heap after a
collection stayed between 46 and 68 MiB, and its disk use at no more than 595 MiB.
