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

**Wrong guess:** that the transport limited `tenfold`. Seven or eight cores were idle, and the nine engines' threads were 65 to 86% busy. With shorter queues their batches shrank, and took back part of the gain.
