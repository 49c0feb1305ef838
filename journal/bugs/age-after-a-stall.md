# After a stall, a request's age was wrong in two ways

**Found by** an independent model tester who tried to break [the kernel's dating](put-fires-after-quick-resume.md), and another who tried gRPC.

| Script in `faults/` | How it showed | Cause |
|---|---|---|
| `pipelined_put_fires_after_resume` | A put lay at a paused server. Its client resumed elsewhere, and sent more on the old connection. The put fired. | The kernel dates only a connection's latest bytes. |
| `request_after_stall_is_superseded` | A put from after its `resume` got 503. | For 0.5 s after a stall, every request counted as old as the stall. |
| `grpc_admin_call_after_short_stall` | An `undeploy` that a stall of 0.3 s had held dropped the next deployment's items. | gRPC calls were dated only by the ticks, which miss such a stall. |

**Fix.** `Intake` uses only what is sure. A request came after the last time when its socket was without it: when the connection was made, when the kernel had
counted no more bytes than had been read, or when the thread last had nothing to read (`Pulse`). The kernel's date is used only for a short request that ends
with the connection's latest byte. The same rule covers a long pipeline that a running server leaves unread.

A machine that stands still as a whole gets held bytes as it wakes, so a date from that moment is not believed. That alone still turned away a put that was
sent on an old connection right at `SIGCONT`. So `Stops` asks whether the kernel stopped the process, in which case the machine ran.

**Cost.** A thread wakes every 4 ms while it has HTTP connections, and every 20 ms while it has gRPC connections. An HTTP request takes two system calls in place
of one, and the loop reads one file in `/proc` at each tick.

**What stays.** A request that is read within 10 ms of its thread's last look counts as new, and an admin call over gRPC within 50 ms ([see there](put-fires-after-brief-stall.md)). On a connection from before a
stall, a request with more behind it, or of over 32 KiB, is as old as the stall. If its name resumed meanwhile it gets 503, since nothing tells it from a stale one.
A stopped machine was not tested.

**Tests.** `IntakeTest`. `Stops` has only the script, with `--wait 0 --link kept`.

**Set aside.** The kernel's stamp on each packet, since TCP merges the packets that lie unread.
