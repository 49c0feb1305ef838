# The doors to a port: gRPC and HTTP

## Problem

A shard has one thread, and whatever the API does on it is taken from steps. HTTP must mean exactly what gRPC means,
at any server, through a failover.

## Choices

**HTTP is translated into the gRPC protocol's messages.** A request becomes one `Request`, which runs as a short
session on the leader, and is forwarded in that form over the transport between servers. Names, rights, values and
answers are handled once. Not built: redirecting HTTP clients, which `curl` does not follow by default and which a load
balancer defeats; and forwarding by gRPC, which would go round the fault proxies and so hide partitions from tests.

**The shard's thread only passes references on.** Decoding, checking and hashing happen before the one hand-off, and
encoding after it, on the connection's thread. In one profile of `handoff` at 85,000 answers a second on one server
(beae24c, on a machine with five runnable threads to a core, so rough), gathering answers was 4 of the
engine thread's 81 samples. The network threads took 0.42 of a core, and checking JSON was 57 of their 142 samples.
That run was overloaded and lost its leaders repeatedly, so it shows shares of work and no rate that can be held.

On Quaymark at 10,000 puts a second over three servers (same machine, two runnable threads to a core), the network threads
of one server took 0.58 of a core for 18,100 answers a second, half of it in the kernel, against 0.31 for the engine. There
the clients are many and slow, so the cost is in messages and not in values: it falls only if more answers share a commit.

Checking a 512-byte value, in thread CPU time, three runs each:

| Way | ns | Garbage, bytes |
|---|---|---|
| Jackson tree | 814 to 1,087 | 2,152 |
| Streaming over a copy of the bytes (the first version) | 514 to 559 | 1,168 |
| Streaming through the parser's recycled buffer (chosen) | 487 to 840 | 712 |

The last two cannot be told apart in time; the last never copies a large value whole.

**Back-pressure is not reading.** A stream is left unread while its shard is full or its own responses are unsent.
Rejecting instead would make clients send the same bytes again when the server can least afford it. An unread stream
cannot answer pings, so it sends empty responses meanwhile. Counting a stream's unanswered operations was dropped on
paper: a repeat of a waiting operation need not be answered twice, so the count would leak.

**A saved `done` gets no message of its own** unless a ping asks. A reader says `done` with takes that then wait, so
answering it would add a message to most deliveries.

## What was wrong at first

- A catch-up with the catalog that timed out looked like one that succeeded, so a server that had missed a deployment
  could answer 404. It now denies a port only after hearing from the catalog's leader (597f2da).
- The bound on HTTP bodies was shared by all requests, so large waiting puts could have shut out the takes that would
  release them. Small bodies are now exempt.

With real processes on that same busy machine, an HTTP put at a follower completed 796 and 923 ms after the leader was
paused, and a cut-off leader answered `unknown` 1,053 ms after a request with a 300 ms timeout.
