# Bounding the buffers of gRPC streams

## The problem

HTTP/2 bounds each stream, and nothing bounded their sum. A stream can hold 2 MiB of requests that the server is not reading, a request
that has partly arrived, and about 3 MiB of responses that its client is not reading. All of it lies outside the heap, in memory that the
traffic between servers needs too.

At a2fafe7, on a server with a 256 MB heap, 200 streams each asked for a 2 MB item and did not read it. The server logged
`Cannot reserve 2097152 bytes of direct buffer memory` over and over and did not exit, and a new reader had no answer in five minutes.
200 held-back writers with 2.4 MB each did not quite fill it. `StalledStreamsTest` has both cases.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Smaller windows, or fewer streams on a connection | No bound, since connections are not limited. A small window also limits a distant writer. |
| Charge each paused stream its worst case | 96 MiB would admit 48 paused streams, which plain overload passes while they hold next to nothing. |
| Stop reading the socket | It also stops the takes and `done` on that connection, which are what would make room. |
| Close the connection that holds most | A service with many large puts in flight would repeat them all, and be closed again. |
| Give gRPC a pool of its own, count what is in use, and cancel stalled streams | Chosen. The count is exact, and a cancelled stream is safe to repeat. |

## Details

- gRPC does not say what one stream holds. So the oldest stalls go first, and more of them as the excess grows. Streams that hold little may go too.
- With one threshold, a large item for many healthy readers would cancel them all. So large responses wait from three quarters of the limit,
  and there only a stall of 1 s is ended.
- `ServerCall.close` queues behind the unread responses, and frees nothing. Only a context that times out makes gRPC reset the stream.

## In use is not reserved

**Problem.** At 3e7cf06, `StalledStreamsTest` hung with 200 healthy writers of 2 MB each: 144 puts in 18 minutes, and no line in the server's log.
The gauge showed at most 87 MB in use, so nothing was shed. But the JVM had all of its 256 MiB reserved, in 121 chunks. Every 1.4 s an allocation
failed, gRPC closed the connection in silence, and all writers began again.

The pool had an arena for each of four threads, and each new connection went to another thread. A few surviving or cached buffers kept each earlier
burst's chunks, which the other arenas could not use. **The wrong guess**, above, was that an exact count of what is in use is a bound.

| Option | Verdict |
|---|---|
| Shed by what is reserved | Not built. Chunks that cached buffers keep are not freed by shedding, so it could shed for ever. |
| No caches | Not built. One stalled stream's pieces would still keep chunks in every arena. |
| One arena, and caches of 32 buffers instead of 256 | Chosen. In `BufferPoolTest`, four bursts of 32 MiB reserve under 40 MiB, where four arenas reserved 128. |

## What remains

- Netty frees a reset stream's responses once the reset is written. If a client's whole process stands still with its socket full, that waits
  for the keepalive, up to 20 s. Meanwhile large responses to others may wait, and its other streams can each add about 320 KiB. In `frozen_reader_delays_others`, with 200 such streams on one connection, another reader does not wait.
- Puts that have been read are in the heap, where `WaitingPuts` lets each stream have one request. Their sum is limited only for each connector.
