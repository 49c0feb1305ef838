# Frames in place of gRPC

**Problem.** In a crowd, a message carries one or two items. gRPC and HTTP/2 took 15 of the servers' 119 µs for a put, and most of the library's time. A writer with 1,024 partitions
also has as many streams, each of which was pinged by itself.

| Option | Verdict |
|---|---|
| Share connections between sessions, with gRPC | The libraries did already. In a trial it cut packets by 69%, and the servers' time by 4%. |
| One gRPC stream for a connection, with numbered channels inside | Not built. It needs flow control of its own anyway, and does nothing for a service with one port. |
| Gateways that end clients' connections | Not built. They move the cost, and on one machine add a hop. |
| A second port | Not built. Every firewall and load balancer would need it. |
| A name of its own in TLS's ALPN | Not built. It needs a second TLS context for each connection of the library, and does not work without TLS. |
| **A framing of its own on the same port, told by its first bytes** | Chosen. It serves one session and a thousand alike. [The manual](../docs/internals/frames.md) has it. |

Both ends present a stream as a gRPC call, so `Link`, `Session` and `PortStream` did not change, and neither did the rules on closes, relays and feeds. The server hooks into gRPC's listener through
its `InternalProtocolNegotiator`, which an upgrade of gRPC may change. `FramedSessionsTest` would then fail.

## By itself

`tenfold` at 150,000 on nine servers and 32 cores, 14 s after 22 s of warm-up, in turn with the commit before. Each service has one session, so nothing is shared.

| | gRPC | Frames |
|---|---|---|
| Servers' network threads, µs a put | 37.5, 37.7, 36.6 | 30.1, 29.7 |
| All of the servers | 115.8, 114.9, 114.7 | 109.6, 107.3, 114.6 |
| The load generators | 46.6, 48.1, 45.7 | 41.3, 42.4 |
| p50 | 104, 46, 83 | 50, 32 |
| p99 | 532, 215, 492 | 187, 173 |
| Seconds of processor lost to the host | 38, 2, 16 | 24, 42, 1 |

The first run with frames kept only the servers' total. None held.

Two shapes on three servers, one run each, with `TIDELOCK_GRPC_ONLY=1` and without:

| | gRPC | Frames |
|---|---|---|
| `hot-keyed` in 512 partitions at 40,000: servers' network threads, µs a put | 70.0 | 49.1 |
| All of the servers; the load generator | 170.5; 86.4 | 147.8; 66.4 |
| Packets a put | 2.24 | 2.36 |
| p50; p99 | 8.8; 30.3 | 8.4; 23.3 |
| `handoff` at 500: p50; p99 | 1.68; 5.15 | 1.44; 4.22 |

Frames save no packets there. gRPC already wrote a connection's waiting messages together.

## Why `tenfold` still misses 150,000

**Wrong guess:** that the transport limited it. Seven or eight cores were idle, and the nine engines' threads were 65 to 86% busy.

**Second wrong guess:** that those threads did, or that outcomes which wait 2 s for their `done` made the collections long. One run each, with one seed:

| Servers | A lazy `done` | Engines' threads | Collections: count, median | A commit | p50 | p99 | Lost to the host, s |
|---|---|---|---|---|---|---|---|
| 9 | 2 s | 60 to 75% | 19, 36 | 16.4 | 64 | 643 | 60 |
| 9 | 0.5 s | 64 to 79% | 20, 33 | 13.8 | 52 | 212 | 17 |
| 12 | 0.5 s | 49 to 58% | 25, 39 | 17.0 | 65 | 301 | 41 |
| 15 | 2 s | Not read | 34, 33 | 15.9 | 55 | 283 | 4 |

Neither change was kept. What they leave unexplained is where to look next: a commit takes 14 to 17 ms over round trips of 4 to 12 with a disk write of 0.4, and a collection takes over 30 ms whatever the server holds.
The proxy that adds the distances was not measured; [later it was](tail-of-a-crowd.md). In a profile of 15% of the workload, the network threads were a quarter of the servers' time, and over half of that was system calls and sleeping. The engines' share was flat.
