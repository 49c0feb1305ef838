# Telling a slow transfer from a dead socket

**The problem.** A client gave a stream up after 10 s without a message. Its pings, or their answers, wait behind a large value, so any transfer of over 10 s began again for ever.
An independent model tester found that at 10 Mbit/s, 0 to 3 of twelve 2 MB puts completed in a minute, and at 1 Mbit/s not even one.

**The rule.** Silence is that nothing arrives on the *connection*. Suspicion stays with the stream, at 400 ms, so a failover is found as soon as before.

| Way | Who sees the bytes | So |
|---|---|---|
| Up | Only the server. The client's kernel swallows megabytes at once. | It sends an empty response when bytes have been arriving for 200 ms since its last one. That needs no timer, and a put that is answered sooner causes none. |
| Down, Java | gRPC's stream tracer | `Traffic` counts them. |
| Down, TypeScript | The socket, through the hook that already ended handshakes | `bytesRead` |
| Down, Python | Only gRPC's core, whose keepalive each read resets | That judges a connection with a reader on it: 5 s, a ping, and 5 s more. |

The client goes on pinging each second meanwhile, which satisfies the server's keepalive. An admin call has no ping, and makes an empty call each second in which its reply has moved.

| `large_put_never_crosses_slow_link`, in each language and both ways | The bytes need | Takes | Crossed |
|---|--:|--:|--:|
| Twelve values of 2 MB at 10 Mbit/s | 19 s | 20 to 22 s | 24.1 MB |
| Two at 1 Mbit/s a connection, the second opened behind the first | 16 s | 17 to 19 s, and once 33 s | 4.0 MB |

**Not built.**

- A longer patience, or one that grows with the bytes outstanding, guesses the link's speed, and is slower to leave a dead socket.
- Responses in pieces would need nothing of gRPC. But HTTP/2 interleaves streams, so pieces would have to be one frame of 16 KiB: sixteen messages for a 256 KiB value, in the client that pays most for each.

**Three more ways to start again.**

- *An opening behind a transfer* waited in the same queue, past its connect timeout. Like any stream that an old connection does not greet in 1 s, it now dials afresh. So it does after 2 s if only its answer is stuck.
- *A server with two addresses*, such as a DNS name and its advertised one. The search opened the same leader under the other address, and moved there. A server is now known by the fallbacks that it names.
  The first try stayed only if something had arrived since the stream fell quiet. At 640 kbit/s the server's first word takes 410 ms, and all four drivers moved after 3 to 6% of the value. So a connection that has sent a large request stays too, and any stays for 1 s.
- *Eviction.* A full socket wakes its writer only when a third of its buffer has gone, so a slow reader can look stopped. The server now asks the kernel when it last sent. Nor does it shed an answer
  for another of the same connection, or for taking a minute, unless the client has shut that stream's window.

**Costs.**

- A proxy that speaks HTTP/2 can keep a connection alive while one stream's way on is dead: by other streams' traffic, or by answering Python's keepalive. If that server still leads, the proxy's own timeout ends the wait.
- Requests that have partly arrived still count against the server's network buffers. Past that limit, those go that have moved least lately.

**Errors.** A link reported its latest failure, which in a search is a matter of chance: 1 of 8 errors named the leader that could not be reached, and none spoke of 171 resets in 15 s.
`Trouble` now ranks the two above all else. A call without a timeout must not fail, since its outcome would be unknown, so they are warnings too.

**Tests.** `clients/conformance/test_networks.py`, `AnswerBudgetTest`, and the scripts `large_put_never_crosses_slow_link`, `proxy_resets_go_unsaid` and `one_address_serves_all`.

## Asking the leader

A silent client pings twice a second, and a slow put is bytes too. So the leader can tell a dead way from a slow one, though the client cannot.
After 1 s of silence the client keeps its stream and opens another: at another address, through a relay, or on a new connection to its load balancer. The answer says whether the leader has heard
nothing by that client's other ways for 1.25 s (`Hearing`). The client moves if so, or if another server leads. Otherwise it asks again every 0.5 s.

A way that only stalls looks dead too, and so does a slow put on its way to a relay. So a client that has left n ways since its last answer, while sending large values, leaves the next only after n² seconds of silence.

Moving after 1 or 2 s without asking was tried and undone: a slow item was then fetched twice (`test_a_slow_item_is_fetched_once`), and at 20 KB a second a put began again after a third of its bytes.

## Slow links and proxies

A value that keeps moving is never sent again, however long it takes: a server speaks while a request reaches it, and the client counts the parts of a response.
Only a timeout or `close()` ends the wait. The link must carry about 20 KB a second. If an HTTP/2 proxy keeps a connection alive while one stream's way on is dead, only its own timeout ends that stream.

An error, and the reason of an `Unknown`, names these two troubles. A call without a timeout goes on trying, so they are also warnings:
of the logger `dev.tidelock.client` in `java.util.logging`, of `tidelock` in Python's `logging`, and of the process in Node. The commands print them.

| It says | Then |
|---|---|
| The stream was reset several times in a row | Lift the proxy's limits, since a session is one long request. In nginx: `client_max_body_size 0`. |
| It was redirected to a leader that cannot be reached | No server could relay the stream either. `status` shows whether they reach each other. |
