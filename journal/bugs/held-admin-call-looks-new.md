# A held gRPC admin call looked new

**Found by** an independent model tester who tried to break [the dating of requests](age-after-a-stall.md).

**How it showed.** An `undeploy --force` that lay in a paused server's socket dropped the items of a later deployment.

| Script | Cause | Fix | Test in `IntakeTest` |
|---|---|---|---|
| `held_admin_call_on_busy_link` | The end of a read was taken for an empty socket, though a stall may begin between the two. | After a read, the kernel is asked what is unread, as for HTTP. Where it cannot say, the ticks date the stall. | `andOneThatBeginsJustAfterARead` |
| `held_admin_call_on_new_link`, which that dating had caused | A connection's age is the time since it last sent, and gRPC had sent its settings before the question. | It is asked as the connection is accepted. | `aGreetingDoesNotMakeAConnectionNewer` |

**Cost.** At most one system call in 2 ms for each gRPC connection that is read. Its effect on speed was not measured.
