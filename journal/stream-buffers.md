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

## What remains

- Netty frees a reset stream's responses once the reset is written. If a client's whole process stands still with its socket full, that waits
  for the keepalive, up to 20 s. Meanwhile large responses to others may wait, and its other streams can each add about 320 KiB. This was read from the design, and not tested.
- Puts that have been read are in the heap, where `WaitingPuts` lets each stream have one request. Their sum is limited only for each connector.
