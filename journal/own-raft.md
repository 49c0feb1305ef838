# A Raft of our own

## The problem

[One loop](one-loop.md) needs a Raft that has no threads. SOFAJRaft has about twelve for each group. Our wrapper had grown to 3,400 lines that replaced its
transport, log, timers and pre-vote, reached into six private fields, and fed it forged messages so that the restart gate could sit outside it.

| Option | Verdict |
|---|---|
| Keep SOFAJRaft, and trim round it | Its threads are nine of a put's eleven hand-overs, and none of it can run under a simulator. |
| MicroRaft | It takes an executor, but blocks it on each fsync, does not pipeline, and keeps snapshots on the heap. |
| Ratis, KRaft, BifroMQ's, Dongting | Each owns threads, or its network. |
| **A core in the style of etcd's** | Chosen. c89fd85 has both, with a switch; 22e8411 removes the library. |

## Decisions

**The formats did not change.** `storage` had just been made safe against failing fsyncs, so the core uses it as it is, and 0.1.0's folders open with no migration.

**Writes are asynchronous, with one barrier.** The core issues writes in order and is told how many are durable. Whatever vouches for the disk waits behind all
earlier writes. A leader sends entries while it writes them, and a candidate asks for votes while it saves its own.

**The gate is a state**, with messages of its own, and a nonce where the library's request ids had served.

**A leader never removes itself.** Raft allows it, but then a server that its own log leaves out must sometimes campaign, and the gate has stopped asking that server.
One way out was a flag on its vote requests, refused by whoever has logged its leaving. Simpler: a leader hands over first, and never sends the final list to a server that it leaves out.
Then a copy campaigns exactly when its own log names it.

**Raft has no election timeout.** It asks the server's one failure detector when a peer is given up, and any bytes count there. So a 96 MB record on a slow link
costs no election, and the pulses and dozing that kept the library's idle heartbeats cheap are gone. A leader that stops says so, and a server without a running copy says that. Ten
seconds of silence from a live server is only a safety net.

**A stalled disk ends a term only if the others are quicker.** The old rule went by time alone, which on one shared disk deposes every leader in turn.

**Back-pressure needs no blocking.** Commits stop running ahead of the leader's disk at 32 MB, and the engine stops at 8 MB uncommitted. `append` never waits.

## What it gave

The library's 9 points of a core for Raft's own work became about 1, but the whole server gained only 5 ([one-loop](one-loop.md)). The larger gains were elsewhere: the real
Raft, gate, log and hosting now run [under a simulator](raft-simulation.md), which found faults in the gate's rules that the library's path had too.
