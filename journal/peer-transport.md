# Traffic between servers

**Problem.** Raft groups, engines and deployments share one connection to each peer. A 64 MB message must not hold up
heartbeats, a silent connection must be noticed, and an idle server must cost little.

**Choice** (df206b7). Netty, with one dialled connection for each direction.

- Messages travel in 64 KiB chunks, and channels take turns. Heartbeats and votes have a channel of their own.
- The receiver sends one byte back within 400 ms of any data. With no such byte for 1.3 s the sender hangs up and dials
  again. An idle connection carries nothing.
- Replies travel on the replier's own connection, so they can be lost while the asker's connection looks healthy. The
  next hello says up to which request that may have happened, and those fail at once instead of timing out.
- Request ids start at random, so a vote meant for an earlier run of a server matches nothing.
- SOFAJRaft limits requests in flight by number only. `Sender` sets that number from the size of each request, to keep
  about 16 MiB in flight.

## Idle cost

`Benchmark idle 0 4`: four groups on three servers, C1 only, serial collector, on a heavily loaded machine.

| | Share of a core, each server | Resident MB |
|---|---|---|
| The library's heartbeats every 100 ms (3f24591) | 3.8 to 4.8% | 91 to 95 |
| Pulses (8b884e6) | 1.6 to 1.7% | 90 to 95 |

The cost was in waking threads, over 400 times a second. Slower heartbeats would have slowed failover. Instead the
library's heartbeat stops once a follower has everything, and one timer sends a pulse for every group (`Resting`). The
aim of 1% is not yet met.
