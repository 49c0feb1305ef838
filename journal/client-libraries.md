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

## Sessions in detail

| Variable | `ClusterOptions` | Meaning | Default |
|---|---|---|---|
| `TIDELOCK_CLUSTER` | `of`, `withAddresses` | `HOST:PORT` of some servers, with commas. The client learns the others. | `127.0.0.1:7400` |
| `TIDELOCK_CA` | `withAuthority` | A PEM file with the cluster's authority. It turns TLS on. | no TLS |
| `TIDELOCK_TOKEN` | `withToken` | The client's credentials. Without TLS it is [only for loopback](../docs/security.md#tokens). | none |
| | `withTokenSupplier` | Gives the token for each new stream, so that a session [outlives its token](../docs/security.md#expiry-and-revocation). It runs on a pool thread, and should cache. | none |
| | `withConnectTimeout` | How long opening a session, or an admin call, looks for a server. An open session never gives up. | 10 s |

Without a timeout an operation waits for as long as it takes, and is never `Unknown`. With one, the client waits a further
second for the cluster's verdict. `cancel()` has all waiting operations refused. One that had no number yet is refused with `seq` 0.

A failure throws `TidelockException`, whose `code()` says why. `TOO_MANY` from a server is retried by the client.

| Code | The operation |
|---|---|
| `CLOSED`, `SUPERSEDED`, `FORGOTTEN`, `UNREACHABLE` | May or may not have happened: its session ended first. Open the name again, and read `keptOutcomes()` or take again. |
| `OTHER_CLUSTER` | Likewise, and the cluster was restored or adopted, so it may lack earlier operations too. Open the name again: a writer goes on from `nextSeq()`, and a reader may see items again. |
| Any other | Did not happen. |

So if an expired token or an undeploy ends a session, what it had sent fails with `CLOSED`, and later calls with the cause's own code.

If a value is rejected (it is not JSON, say), the puts before it get their own outcomes. If later puts are outstanding, those fail
too, without having happened, and the writer must be opened again. Otherwise the writer goes on.

Items go to callers in the order of their calls. A take outlives a caller that stops waiting, by `Unknown`, an interrupt, or a `cancel`
or `orTimeout` of its future, and the next caller in any form gets its item. If that caller's timeout passes first, it hears `Unknown`.
A `cancel` that returns false came too late, and the future has its outcome.

Callbacks are the cheapest form, and must not block. A callback that hears `Unknown` is called again when the operation settles.
What a callback throws goes to its thread's handler of uncaught exceptions.

`subscribe` keeps enough takes outstanding for the port's rate: at least 32, and about half a second's worth. Those takes are
promises, so readers that share a port and need an even share of it should use a small window.

A session's window (`SessionOptions.withWindow`, at most and by default 32,768) bounds its unanswered puts or unacknowledged
takes. Unanswered puts are also bounded at 32 MiB, and a value at 2 MiB. A call that does not fit waits; if its timeout passes
first it throws `TOO_MANY`, and nothing was sent. `room()` tells beforehand, and `isOpen()` whether the session still takes calls.

Not all of a writer's window is sent at once. It starts with 512 KiB of puts in flight, doubles that while answers are prompt, and
halves it, down to 128 KiB, while they take 100 ms longer than its fastest. The rest wait in the client, so an overloaded cluster
keeps its speed. `isBacklogged()` says when that is so, for a source that can pause. Timeouts and `cancel` apply to those puts too.

### Names, restarts and exactly once

| `SessionOptions` | Use |
|---|---|
| `named("customs")` | A durable name. Opening it ends the name's other sessions on that port. A writer goes on at its next `seq`. A reader first gets again everything from its first unacknowledged item, but no earlier refusal. |
| `throwaway()` | A random name for each session, erased on `close()`. It is kept if it still holds an unacknowledged item. |
| `.startingAt(seq)` | Numbers operations from `seq`. Those that the cluster has seen are repeats, and get their first outcomes. |
| `.keepingOutcomes()` | Never says `done`, and leaves other sessions of the name alone, like a request over HTTP. |

An opening that is interrupted, or whose future is cancelled or times out, is called off. One that is still under way when the same connection opens
that name again fails with `SUPERSEDED`.

A name that has settled nothing is freed when its last session closes, which waits up to 1 s for the cluster. If a session is never closed, or a durable name's opening is
called off, the name may stay among the port's [65,536](../docs/limits.md#requests) until `collect --erase` frees it.

The cluster keeps an outcome until the client says `done`. A writer says so once its caller has been told the outcome. A reader
says so only for items that the application has acknowledged, each with its own call. `done` travels with the next message, or
within half a second; `saveDone()` and `close()` wait until it is saved. `close()` gives up after 5 s, and throws `CLOSED` if a durable
name's `done` may not be saved. `releaseThrough(seq)` says it outright, for outcomes that the session has not heard or was to keep.

A named writer keeps the outcome of an `Unknown` put until `repeat` has returned it. The cluster keeps 65,536 outcomes for a name, so that
many puts later, `put` throws `TOO_MANY` until the repeat. The outcome of a put whose caller stopped waiting is kept for as long, and then let go.

`cluster.admin().call("status", "{}")` takes and returns the JSON of HTTP's `POST /v1/METHOD`.
`cluster.admin().trace(connector, step -> …)` hands over each step until the function returns false. Both move to another server
if theirs fails or is silent for 4 s. A change gets its [`ifVersion`](../docs/api.md#administration) by itself. To make it only at a version that you have read, pass that as a third argument.

### Threads

All connections of a process share up to 16 daemon threads; `-Dtidelock.client.threads=N` changes the number. Each connection
runs on one of them. They use epoll if `netty-transport-native-epoll` is on the class path.

## Python in detail

| Call | Does |
|---|---|
| `connect(addresses, authority=, token=, connect_timeout=10)` | The first three default to `TIDELOCK_CLUSTER`, `TIDELOCK_CA` and `TIDELOCK_TOKEN`. An authority (a PEM file) turns TLS on. `token` may be a function that returns the current token at once, so that a session [outlives its token](../docs/security.md#expiry-and-revocation). |
| `cluster.writer(port, client, starting_at=, window=, keep_outcomes=)`, `cluster.reader(…)` | Opens a session. Without `client` the name is a throwaway, and a crash strands the items that it had taken. |
| `cluster.worker(work, result, handler, concurrency=1)` | Starts a [worker](../docs/clients.md#workers), which has `wait()` and `close()`. The handler gets a `Job` with its parsed `value`, `attempt` and `ticket`. It runs on a pool of threads, or with asyncio on your loop, which renews no lease while it is blocked. |
| `writer.put(value, timeout)` | Returns `Completed`, `Refused` or `Unknown`. `bytes` travel as opaque bytes, `Payload.json(text)` as it is, and anything else as JSON. |
| `writer.submit(value, timeout)` | Starts a put, and waits only for room in the window. Returns an asyncio future, or when blocking a `Pending` with `result()`, `done()` and `future()`. That future's callbacks run on the network thread, and must not block. |
| `writer.repeat(seq, timeout)` | Waits again for a put that was `Unknown`. Putting the value again could double it. |
| `writer.kept_outcomes()` | After a restart, the outcomes that the cluster still keeps for this name, in order. Ask before the first put, which releases them. |
| `reader.take(timeout)` | One item: `item.parse()`, `item.text()` or `item.data`. After `Unknown`, or a call that was cancelled or interrupted, the next take gets that take's item. |
| `for taken in reader`, `async for` | Keeps takes outstanding, and runs until the reader is closed. It may be left and entered again; `take` is then an error. |
| `reader.acknowledge(seq)` | Lets the cluster forget one item. A reader stops when `window` items, from its oldest unacknowledged one, are out. |
| `cancel()`, `save_done()`, `close()` | Has waiting operations refused; waits until `done` is saved; does both, and raises if a durable name's `done` may not be saved. Closing the cluster closes its sessions. |
| `next_seq`, `done_at_open`, `next_seq_at_open`, `outstanding`, `room` | Where the session is. |

A rejected request raises `TidelockError`, whose `code` says why. A bad argument raises `ValueError`. So does a value that JSON
would alter: `nan`, an infinity, a key that is not a string, or a named tuple. A plain tuple travels as a list, and a type with no JSON form
raises `TypeError`.

All connections of a process run on one daemon thread, which also calls a `token` function. The blocking client adds a second. It is safe from any thread,
and a signal handler may close it or raise. A `put` or `submit` that was interrupted has either used up `next_seq`, and may be repeated, or was never sent.
An interrupt that comes after a take has returned is the program's to handle: the item stays unacknowledged, and comes again to the name's next session.

An asyncio connection belongs to one event loop, and the program may go on after that loop has ended. If the program itself uses `grpc.aio`,
both work, but gRPC logs a `BlockingIOError` for many messages. Connect after a `fork`, never before it.

While answers are due, operations are gathered for up to 2 ms, and puts for longer on the server's [advice](../docs/internals/libraries.md#batching). A caller that waits for each answer is not delayed.

## TypeScript in detail

| Call | Does |
|---|---|
| `connect({addresses, authority, token, connectTimeoutMs})` | The defaults are `TIDELOCK_CLUSTER`, `TIDELOCK_CA`, `TIDELOCK_TOKEN` and 10,000. An authority (a PEM file) turns TLS on. `token` may be a function that returns the current token, not a promise, so that a session [outlives its token](../docs/security.md#expiry-and-revocation). |
| `cluster.writer(port, {client, startingAt, window, keepOutcomes})`, `cluster.reader(…)` | Opens a session. Without `client` the name is a throwaway, and a crash strands the items that it had taken. |
| `cluster.worker(work, result, handler, {concurrency})` | Starts a [worker](../docs/clients.md#workers), which has `wait()` and `close()`. The handler gets a `Job` with its parsed `value`, `attempt` and `ticket`, and may throw `RetryLater(message, delayMs)`. No lease is renewed while the event loop is blocked. |
| `writer.put(value, {timeoutMs})` | Resolves with `outcome` `"completed"`, `"refused"` or `"unknown"`. A `Uint8Array` travels as opaque bytes, `Payload.json(text)` as it is, and anything else as JSON. |
| `writer.repeat(seq, {timeoutMs})` | Waits again for a put that was `unknown`. Putting the value again could double it. |
| `writer.keptOutcomes()` | After a restart, the outcomes that the cluster still keeps for this name, in order. Ask before the first put, which releases them. |
| `reader.take({timeoutMs})` | One item: `item.parse()`, `item.text()` or `item.bytes`. After `unknown`, the next take gets that take's item. |
| `for await (const taken of reader)` | Keeps takes outstanding, and runs until the reader is closed. It may be left and entered again; `take` is then an error. |
| `reader.acknowledge(seq)` | Lets the cluster forget one item. A reader stops when `window` items, from its oldest unacknowledged one, are out. |
| `cancel()`, `saveDone()`, `close()` | Has waiting operations refused; waits until `done` is saved; does both, and fails if a durable name's `done` may not be saved. Closing the cluster closes its sessions, and `await using` works on both. |
| `nextSeq`, `doneAtOpen`, `nextSeqAtOpen`, `outstanding`, `room`, `isOpen` | Where the session is. |

A rejected request fails with `TidelockError`, whose `code` says why, and a bad argument with `RangeError`. An open session keeps the
process running. `item.parse()` is `JSON.parse`, which rounds integers beyond 2^53; `item.text()` is exact.

A put fails with `TypeError`, and sends nothing, if JSON would drop or alter any part of its value: `undefined`, `NaN`, an infinity, a `bigint`,
a function, a `Map`, a `Set`, an `Error`, bytes inside an object, or an instance with getters or with no public fields. A value with `toJSON`,
such as a `Date`, travels as what that gives.
