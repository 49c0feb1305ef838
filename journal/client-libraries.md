# The Python and TypeScript clients

## Problem

Three languages must repeat, fail over and say `done` alike, and Python needs both blocking and asyncio calls without the logic twice.

## Shape

Both follow the Java client's parts (link, window, answers, done, session), so a fix in one is easy to find in the others. One suite drives
all of them through small driver processes. Its first run found a fault that all had, copied from Java: a closed throwaway session said
`FORGOTTEN` to later callers, not `CLOSED` (6ff8675).

Python's session is guarded by a lock and settles anything that has `set_result`. The two forms differ only in which future they hand in,
and how they wait for it. Not built: a blocking wrapper that sends each call to the loop as a coroutine, which needs a wake-up of the loop
for every put and acknowledgement.

The price of building on `grpc.aio`: a process that runs both forms has two loops on gRPC's one wake-up socket, and the loser of each race logs
a `BlockingIOError`. Seen with grpcio 1.51 and 1.71; the operations completed. The manual says to use one form.

The protocol code is generated by Debian's protoc 3.21, the oldest runtime supported. The same wheel ran on protobuf 4.21 and 5.29.

## The slowest client

`clients/conformance/check time`, 100-byte values, on a busy machine, so CPU time is the figure to trust.

| Client | CPU a put, µs, at 41da60f | at 00b083b | Items a second, before | after |
|---|--:|--:|--:|--:|
| Python, blocking | 18.8 | 5.9 | 44,529 | 134,020 |
| Python, asyncio (unchanged) | 7.2 | 5.6 | 116,982 | 149,387 |
| TypeScript (unchanged) | 6.7 | 6.2 | 169,525 | 239,835 |
| Java (unchanged) | 2.0 | 1.8 | 312,784 | 214,623 |

The two Python forms differed in little but the future. `concurrent.futures.Future` makes a condition variable and a lock each time, though
almost no pipelined put is waited for while it is unsettled. `Pending` has two fields, and makes a standard future only on demand.

With 256 KiB values most figures are 0.5 to 0.7 ms an operation in every client. TypeScript's put was 700 µs in one run and 1,223 in the
next. The guess was protobufjs's writer, which grows by doubling. Reusing one writer gave 1,387 and 547 µs: no gain that could be shown, so it
was not kept. The cause of the spread is not known.

## The server's two hints

At first only Java followed `next_leader` and `request_gap_ms`.

**`next_leader` was ignored at first,** and is followed since standby connections needed the same code. The guess was that a handover would cost these clients a TLS handshake more. With `clients/conformance/check failover`
the medians were 110 and 101 ms against Java's 98, well inside the spread of the rounds. With all four clients on one
cluster they were within 5 ms of each other. That was one connection on loopback. Many distant clients of a cold server were not measured.

**`request_gap_ms` is now followed.** It does not raise one client's top rate, which its own processor time sets: 5 to 6 µs a put against Java's 1 to 2, before and after.
It is for the servers. Java writers with these clients' fixed 2 ms cost Quaymark 1.3 to 1.5 more cores, and raised `handoff`'s p99 from 52 to 80 ms
([client batching](client-batching.md#one-rule-for-load)). No Python fleet of that size was run. At light load it is a trade. Eight asyncio writers put 4,000 a second in all,
at three simulated sites, in alternating runs of 6 s on a busy machine:

| Gap | p50 | p99 | The client's cores |
|---|---|---|---|
| 2 ms (428ab25) | 12.0, 10.8, 11.3, 11.9 | 18, 17, 17, 17 | 0.60, 0.74, 0.60, 0.65 |
| As advised | 12.8, 13.0, 13.5, 12.6 | 21, 19, 20, 19 | 0.62, 0.53, 0.60, 0.54 |

The servers' share varied too much to compare.

TypeScript has two writes under way at most, so at first it sent no more than 2 MiB in a gap. Large values ran at 488 and 766 a second, and at 719 to 961 once a writer
that is behind skipped the gap (ae774b1). Those runs were noisy.

## Exactly once in the examples

Opening a reader at the ledger's last `seq` plus one looks right, but a refused take (a timeout, or closing) uses up a `seq` and lets `done`
pass it, so that start would be `GONE`. The example resumes where the cluster says, and skips what the ledger has. For the same reason the
writer and the service, which map numbers to lines and to takes, set no timeouts and do not close while anything waits.

## Many Python sessions

Each session had a 25 ms timer of its own, so every open session slowed the opening of the next. Now a connection has one timer, and a session
leaves it while it has nothing to watch. Sessions with operations waiting still tick and ping.

| Sessions, opened one by one | CPU a session at 376c3e8, ms | With one timer |
|--:|--:|--:|
| 100 | 2.9 | 2.7 |
| 1,200 | 5.5 | 2.5 |
| 3,000 | not run | 2.6 |

One run each, against three local servers, at a load average of 80 on 32 cores.
