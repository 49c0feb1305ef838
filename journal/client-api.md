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

## HTTP in detail

complete in that order. One that arrives before its predecessor is held, and for up to 2 s a `lossy` or a low input waits for that predecessor too.

Each method is a `POST` of a UTF-8 JSON object with `port`, `client`, an optional `timeoutMs` and, once the name has been resumed, its [`generation`](../docs/api.md#generations). An unknown field is an error.

| Method | Other fields | Answer |
|---|---|---|
| `/v1/put` | `seq`, `value`, optional `done` | An outcome. |
| `/v1/take` | `seq`, optional `done` | An outcome, with `value` if it completed. |
| `/v1/done` | `done` | `{"done"}`, once that is saved. A lower `done` than before is ignored. |
| `/v1/resume` | optional `after`, `peek` | `{"operation", "generation", "nextSeq", "done", "kept"}` |
| `/v1/forget` | | `{"forgotten": true}`. Erases the client and its kept outcomes. A repeat gets 412. Only `resume` starts the name anew, at `seq` 1. |

A value is any JSON, and arrives byte for byte as it was sent. Bytes that are not JSON travel as `valueBase64` in place of `value`.

The timeout is 30 s by default, and runs from each arrival of the request. Within it, the server follows the port
through a failover. If no outcome has been saved 750 ms after it, the answer is `unknown`. The timeout bounds the wait for partners: however short
it is, the operation is not refused while partners that were waiting for it stay free. Within one fragment, 0 means at once: as soon as the search for its step has ended. One
whose timeout passes behind an earlier operation of its client gets `unknown`, unless that one is refused within 300 ms. If the port's region is
cut, the verdict may take a round trip, or more among rivals, and a partner that comes before it may still be met.

Pipelined requests are answered in order. While one waits with over 30 behind it, the server sends `100 Continue` each second, to learn of a close.

| Status | Body | Meaning |
|---|---|---|
| 200 | `{"outcome": "completed", "step", "value"}` | |
| 409 | `{"outcome": "refused", "reason"}` | The reason is `timeout`, or says why an expression failed. |
| 503 | `{"outcome": "unknown", "reason"}` | Methods other than `put` and `take` answer `{"error"}`, and may be repeated too. |
| 400 | `{"error"}` | Bad JSON, a bad field, or the wrong direction for the port. |
| 401, 403 | `{"error"}` | No good token; no right to this port or client name; a page from another origin. |
| 404 | `{"error"}` | No such port. The repeat of a put or take that was settled still gets its outcome. A server that cannot confirm this with the catalog answers 503. |
| 410 | `{"error"}` | The `seq` is at or below `done`, or the client was erased while the request waited. |
| 412 | `{"error"}` | The request lacks the name's current `generation`. |
| 413 | `{"error"}` | Too large. |
| 422 | `{"error"}` | The `seq` was used with another value, or `done` passes an unsettled operation. |
| 429 | `{"error"}` | Too much is waiting or kept. Say `done`, or send it again later. |

After a 4xx `{"error"}`, this request has not fired and has not used up its `seq`. A valid `done` in it may have been saved.

## Rules for a gRPC client

1. Send `open` to any server. It answers `opened` if it leads the port, and otherwise `redirect`. While it knows of no
   leader, it waits up to a second for one first.
2. Send puts or takes without waiting, with `done` on any request. The answers of one commit share a response, in any order of `seq`.
3. On a `redirect` or a broken stream, open a new one at `leader` or a fallback, and repeat what is unanswered. A redirect
   may name no leader, or the same server: an election or a redeploy is under way, so pause briefly first.

| Subject | Rule |
|---|---|
| Liveness | A `ping` is answered at once, without the shard. While requests keep arriving unanswered, the server sends an empty response every 200 ms. A leader that loses its majority redirects its streams. |
| Empty responses | They mean only that the server is alive, and may come at any time, even before `opened`. |
| First request | Send one as soon as `opened` comes, with your repeats or else empty. A changed connector waits up to 1 s for it, so that no step passes them. |
| `waited_ms` | On a repeat, how long ago it was first sent. It then keeps its place through a failover; without it, it goes to the back. |
| `cancelled` | Set it on puts and takes that you send or repeat after they were cancelled. Each is refused, even if it could fire, unless a step has it already. |
| `next_leader` | That server may soon lead: a handover is being prepared, or this one has lost touch with the other copies. Connecting to it now shortens the wait; ignoring it is safe. |
| `lost_leader` | In `open`, the leader that has gone silent or away. A server that knows of no other holds the stream until it does, for up to a second. Ask both other copies at once, and the winner opens without a further round trip. |
| `unreachable_leader` | In `open`, a leader that a redirect named and that you cannot reach, or `*` for any. The server then relays the stream there, and `opened` says `relayed`. So it does unasked if you reached it by the leader's own address. A relayed stream gets no feed. |
| `request_gap_ms` | How long a client with puts outstanding does best to [gather](../docs/internals/libraries.md#batching) new ones. Ignoring it is safe. |
| `done_saved` | It rides on the next response. Send `ping` with or after a `done` to get one for it alone. |
| Back-pressure | The server stops reading a stream while its shard is behind or its responses go unread. Keep reading while you write. It also stops while it has [no room](../docs/limits.md#memory) for puts, but soon reads on for a `cancel` or `done`. Puts that it skips are rejected as `TOO_MANY` when they can be sent again. |
| Stalled streams | When a server's [buffers](../docs/limits.md#memory) are full, it resets streams that are held back, unread or in the middle of a request. The status is `CANCELLED`; go on as after any broken stream. |
| Errors | A bad value rejects its own operation. Any other fault ends the stream with `error`. The gRPC status is `OK`. |
| Ending | Cancelling the stream or closing the connection withdraws its operations at once, and half-closing once the earlier requests have been read. |
| `generation` | With `resume`, pick one at random and use it in each attempt. On every later stream, send that of `opened`. Once another has resumed the name, such a stream gets `SUPERSEDED`, or `FORGOTTEN` if the port no longer knows the name. |
| `protocol` | Send 1. A client that a server cannot serve is told which release is needed. |
| `follows` | A session's first stream at a name that was resumed or erased ends with an error that has a `generation`. Open another with that as `follows`. A late copy of an opening cannot, and so does nothing. |
| `cluster` | On every later stream, send that of `opened`. After a `restore` or `adopt` the stream then gets `OTHER_CLUSTER`. |
| `recall` | Reads kept outcomes. |
| `leave` | Send it once, with `ping`, before a session that has settled nothing ends for good. The port may otherwise keep the name for its return. |
| `is_put_port` | On every later stream, send that of `opened`, so that repeats get their outcomes even if a deploy has turned the port round. |
| `ephemeral` | Set it in `open` for a [worker's](../docs/clients.md#workers) new name, which is then erased 10 s after its last stream. A later stream gets `FORGOTTEN`. If that has a `next_seq`, no operation from there on happened. |
| `reconnects` | Set it in `open` if you cancel a silent stream to open another. Cancelling or half-closing the stream then leaves [saved requests](../docs/promises.md#waiting) waiting. |
| Compression | It is not accepted. |
| Keepalive | The server pings a connection that is quiet for 10 s, and closes it 10 s later: so long may a vanished client's takes go on waiting, and saved ones for their timeout or lease. A client may send an HTTP/2 ping every 100 ms. On a slow link, send `ping` each second while answers are due, since the server's own waits behind them. |

### Feeds

A reader that sets `accepts_feeds` in `open` may be asked to get its items from a follower, which
[relieves the leader](../docs/internals/feeds.md). A client that does not set it gets every answer from the leader.

1. On a response with `feed`, close any earlier feed. If it names a `server`, open a second stream there, with the same `port` and
   `client` and that `feed` in `open`. Send nothing more on it.
2. Treat its `completed` like the leader's. A take may be answered on both streams, with the same outcome: keep the first.
3. Set `received` in each request to the leader, and send one within 50 ms of a rise. It is the last `seq` that the feed gave, or
   the last up to which every take is answered if that is lower.
4. If the feed ends or cannot be opened, send `feed_lost`. Close the feed when the leader's stream ends.

Takes, `done`, pings and refusals stay on the leader's stream. The follower checks the token as the leader does. `near` in `open` names
a server whose site the client prefers.
