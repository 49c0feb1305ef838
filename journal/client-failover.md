# How the client leaves a silent server

**Problem.** A killed server resets its sockets, but a paused or cut-off one says nothing, and TCP takes minutes to notice. No
put should wait over a second. Yet a busy server, or a garbage collection in the client, looks the same for a while, and moving
is costly: the session's waiting operations are withdrawn, and up to 32 MiB of puts are sent again.

**Options.** Only the last was built; the others were rejected on paper.

| Option | Why not, or why |
|---|---|
| gRPC keep-alive | Its shortest interval is 10 s. |
| Drop the stream after 400 ms of silence | Under overload every client would repeat its whole window at the server that is already behind, which makes it slower still. |
| Keep the stream, and ask the other copies beside it | A wrong suspicion costs one small stream every 75 ms, which is redirected to the server that the client already has. The client moves only when another server opens as leader. |

Two details matter. Silence is counted in ticks of the network thread, so a pause of the client counts as one tick. A channel that
fails is thrown away rather than reused, because gRPC's reconnection back-off grows to two minutes.

**Numbers.** `bench examples/hard/handoff.yaml --rate 2000` on 9 servers at three sites (4, 10 and 12 ms), on a shared 32-core
machine with a load average near 50, one run each, just before 82edb12:

| Fault | Longest wait of a put | Violations |
|---|---|---|
| SIGSTOP of one server for 4 s | 729 ms | 0 |
| kill -9 of one server | 220 ms | 0 |
| kill -9 of all nine, restarted a second later | 7.6 s | 0 |

`FailoverTest` shows that a server which is silent for 1.5 s and still leads is sent nothing twice.

**Wrong guess.** The client first tolerated "no such port" for 300 ms when opening, in case a server had not yet heard of a
deployment. Servers refresh their catalog before they give that answer, so the wait only slowed the error, and was removed.
