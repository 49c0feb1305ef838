# A review of the finished code

A model read the code afresh, after a list of known bugs. Each fix has a test.

## Known bugs

| Bug | What was done, and what was passed over |
|---|---|
| A redeploy or undeploy dropped an acknowledged value in a cell. | A cell counts as one item unless it is empty or has its initial content. A `variable` never empties, so removing one takes `undeploy --force`. Cells that hold only an automaton's own state count too: a needless refusal is the cheaper mistake. |
| A bug in answering a heartbeat was sent as a refusal, which a server takes for its removal. | It is now "unavailable". The follower's loop also survives an exception of its own, which used to end it for good. |
| Clients that opened a port and settled nothing stayed for ever. | They are erased when their last session ends. Writing nothing until the first outcome was passed over: after a failover or a freeze, that record is the only sign that a first take is about to be repeated, and without it a `lossy` would drop. So blank clients are erased only after that second of waiting. |
| An engine exception in an install was retried for ever, and cost the shard its leader each time. | The catalog's leader first installs each part on a scratch shard, and refuses if that throws. Rolling back was passed over: other new parts may have delivered inherited items already. A fault that depends on the real shard's state, or on a later turn, is not caught. |
| Two live servers with one id closed each other's connections. | A peer keeps a connection that it has heard within 3 s, unless its address book names the newcomer. A server that moves after a power loss waits those 3 s. |
| A restarted writer needed its values to read its kept outcomes. | `recall` in the engine and gRPC, `kept` in HTTP's `resume`, and a call in each client. |
| Runaway Treo took seconds to refuse. | See below. |

### An end that a step uses is never also its reason

If one port feeds both inputs of a `prioritymerger`, a decider may pass a put to `low` having seen, in a mirror, that no other client's
put can go to `high`. The port's fragment checks the put that is used, and not the others. By reading, this does not break promise 4, so nothing changed:

- A port that is held, in doubt or just past a failover is offered as uncertain. The judge then assumes any item, and `low` waits.
- An offer that says "certain" carries every lane's first item, so the mirror lacks only puts that arrived after it.
- Such a put has had no answer. The history is that of a put which spent the link's delay in the network.
- A checked reason would not close that gap either, since a put may arrive between the vote and the decision.
- A buffer has one lane, and a cell's use checks its content, so for them the use checks all that was read.

Checking all lanes' first items would also void most rounds at a port with many busy writers.

### Runaway expansion

The profile showed ANTLR's accessors, which search and copy at every call. Syntax nodes now remember their children. That was not enough, so
the allowance is 4 million steps and 32 for each channel made, where it was a flat 20 million. One run each, with the command line's JVM flags,
at a load average of 65 on 32 cores:

| Source | Before | After |
|---|---|---|
| Two nested loops that make nothing | 4.6 s | 1.3 s |
| A recursion that doubles and makes nothing | 11.6 s | 2.6 s |
| A loop that makes channels without end | 4.5 s | 3.3 s |
| 499,000 syncs, which is allowed | 10.0 s | 6.3 s |

In general, a runaway that makes channels cannot be told from the largest connector until it passes the limit. But the rounds of most loops
differ only in which nodes they name, and then the first round gives the total. Two nested loops of 9,999 are now refused in 0.8 s, start-up
included (three runs at a load average of 61). Guessing from the first round of any loop was passed over: it would refuse a triangle that starts
at its wide end. A recursion, or a loop whose variable sets a range or a parameter, still runs to the limit.

### Dead letters behind rules

The checker let a buffer's item vanish whenever an `#RBA` component after it had an expression in or behind it. It now runs the rules on the
item and the cells as they are, and follows the results. It stays lenient only where one expression also reads another input. The servers'
own dead letters still pass, in `AgreementTest` and the simulator.

## Assumptions about libraries

| Library | What was read |
|---|---|
| CEL 0.15.0 | No source of that version could be had, so its jars were decompiled: the planner's evaluation, value conversion, equality, comparison and arithmetic, `matches`, conversions and times. Its default options were read in the source of 0.13.1. |
| grpc-java 1.85.1 | The source of 1.85.0-SNAPSHOT (5fda0c7), the nearest to be had: server and client calls, stream states, the deframer, keepalive and its enforcer, flow control's set-up, proxy detection, and how errors become statuses. |
| grpc-js 1.14.7 | Connecting, TLS, writing and closing a channel. |
| grpcio 1.51 | How `grpc.aio` starts a stream and closes a channel. Its C core was not read; the conformance suite is the evidence for its options. |
| SOFAJRaft 1.4.1 | Its source; see below. |

Timings are single runs on a busy machine.

| Library | Assumed | In fact | Now |
|---|---|---|---|
| CEL | `maxRegexProgramSize` bounds a pattern's cost. | It is checked after compiling. An item with the pattern `((a{1000}){1000}){1000}` filled a 400 MB heap in 2 s, and a server exits on that. | Patterns are screened first, in connectors and in items. |
| CEL | Numbers compare by value across types. | `-0.0 < 0` is true, and `-0.0 == 0` false. | An item's -0.0 is read as 0.0. One that an expression computes is still below 0. |
| CEL | Looking into a list or a map is free. | Each mention of one walks all of it, unseen by a listener. 2,000 look-ups in a list of 200,000 took 8.0 s. | An item's lists and maps charge the meter for each walk. The library's own way to skip the walk is private. |
| CEL | Only searches cost more than their operands' size. | `duration` is quadratic: 41.7 s on 1 MB. A pattern from an item is compiled at each call: 3.3 s for 200. | Both are charged. The dearest patterns, all `\pL`, should still get about 3 s (estimated from 2.7 s for 20,000). |
| CEL | A screened pattern compiles or throws an exception. | 100,000 nested groups overflow the stack, which nothing caught. `(?i)` with one of U+1C80 to U+1C88 never returns; a scan of RE2J 1.8 found no other such letter. | Both are screened. |
| CEL | A result is valid JSON. | `{1: …, '1': …}` gave one key twice. | It fails. |
| CEL | The checker and the servers agree. | The checker made bytes opaque, failed on times and read opaque items, so it would have reported violations. | It follows the manual. |
| CEL | Ints and doubles mix. | Only in comparisons, and there through a double beyond 2^53. `value.pages * 0.05` fails on `10`. | The manual says so. |
| gRPC | Any token can be sent. | Java drops a header with a line end, and logs its bytes. | It is trimmed and checked, as in the other clients. |
| gRPC | A call depends only on its channel. | It inherits the cancellation and deadline of the gRPC call that its thread is serving. | Admin calls start from the root context. |
| gRPC | `RESOURCE_EXHAUSTED` means too large, and a broken socket is `UNAVAILABLE`. | Our busy server sends the first too, and a write to a closed socket can be `UNKNOWN`. | They are told apart. |
| gRPC | A half-close is seen at once. | It follows the requests before it, so a paused stream sees it late. | The manual says so. |
| grpc-js | Closing a channel closes its sockets. | Not one in a TLS handshake: with a paused server the process never ended. | The client ends it. One that is still in TCP's handshake cannot be reached, and lasts until the kernel gives up. |
| gRPC | A channel can be built for any `HOST:PORT`. | A host with an underscore throws, on the thread whose timer serves all its sessions. | The Java client refuses such an address, and leaves out those that it learns. |
| gRPC | 2,000 characters fit in an 8 KiB header. | Outside ASCII a character takes up to nine bytes. | Such messages are cut shorter. |

What held in CEL: integer overflow and division by zero fail; a program keeps its state in a frame for each evaluation, so threads can share
it; maps keep their order; `&&` and `||` absorb errors, so the meter is asked again at the end. Left as it is: a negative difference of
durations that has a fraction fails, and a named time zone is looked up in each server's own JDK.

What held in gRPC: with a direct executor a stream's callbacks stay on its connection's thread and do not nest; `onReady` follows every
fall below the threshold; exactly one of `onCancel` and `onComplete` is called; host names are checked; any write forgives a client's pings; a new
channel has no back-off. The window bounds each stream but not a connection, whose own window refills by itself, so every paused stream may
hold 2 MiB outside the heap. [Stream buffers](stream-buffers.md) has the bound on their sum.

In SOFAJRaft, no wrong assumption was found in `apply`, `stepDown`, voting, `electSelf`, `TimeoutNow`, `AppendEntries`, or the log manager's
handling of conflicts and snapshots. Two things to keep in mind: `stepDown` goes on
when saving the term fails, so `Health` must stop the copy; and a full disk queue refuses one record and takes the next, so its size must stay
above what can be outstanding.

A second reading took in `Replicator`, `ReplicatorGroupImpl`, `BallotBox`, `Ballot`, `ConfigurationManager`, `SnapshotExecutorImpl`,
`LocalSnapshotCopier`, `CopySession`, `LocalSnapshotStorage`, the client service, and the node's transfer of leadership.

| Assumed | In fact | Now |
|---|---|---|
| A follower that accepts a heartbeat has learned its commit index, so it may rest. | `BallotBox` drops the index if the apply queue is full, and the heartbeat still succeeds. In a group that then fell idle, the follower never applied the tail, and could not be handed its shard. | It refuses pulses until it has the index. `GroupTest` showed it with 2,500 commits. |
| A failed heartbeat or append is retried. | It is, after 100 ms. A follower's mismatch is probed back one entry a round trip. | Left: a deposed leader has at most 1,024 such entries. |
| A handover that times out leaves the term as it was. | It announces the same term again. | `Applier` already ends it. |
| A change of one member is safe with the ballot box's "commit all before it". | 1.4.1 always goes through a joint entry. | Nothing to do. |

These were found by reading, were not reproduced, and are left. None loses data.

- The replicator computes a timer's delay from two readings of the time of day, some microseconds apart. A jump backwards between them
  delays one follower's heartbeat or retry by the size of the jump, or until the next election.
- All groups share one timer thread, which takes a replicator's lock. A replicator that reads its log from a slow disk delays other
  heartbeats. Records and pulses do not pass through that thread.
- A follower that has applied past the snapshot that it is sent refuses it until the leader has a newer one. That takes more
  unacknowledged records in flight than lie between two snapshots.
- The copier ignores an error in closing a fetched file. Our checksum finds a short one, and the copy then starts empty.

### The gate during a drain

A second reading of 4665d2f and e32f62f, against `ConfigurationManager` and `spec/gate.pml`, found no fault. What it checked:

- A change that lies in a snapshot is reported as none. That is safe, since it is committed: a copy that voted for the leaver and then
  logged it did so from a leader of that term or later, and the other holder reports that term.
- An answer reads its members after its position. Members that are newer than the position count as not held, so more servers are asked.
- With an even number of members, half suffice, because the other half is no majority.
- `RaftNode.lastChange` had no test against the library. `MembershipTest` now has a group in which only one log holds the leaving.

The model has only the replacement of one follower. A leader that leaves goes through four members, which is tested but not modelled.

## The systemd unit

It ran in three QEMU guests under software emulation. With four processors each, the JVM crashed in compiled code; with one it did not, so
the emulator is the suspect. Those crashes showed that the JVM's report went to the private `/tmp`, which each restart erases. By reading, systemd's
default start limit would also have ended the restarts after five quick failures; starts were too slow there to reach it. Both are mended, and
`systemd-analyze security` went from 7.7 to 1.5. Netty's native libraries still load. No test in CI boots systemd.

## Logic that was written twice

| What | Was in | Is in |
|---|---|---|
| Limits of a connector | `treo`, `compiler` | `model.ConnectorLimits` |
| Erasing syncs | `compiler`, `automaton` | `model.MergedNodes` |
| `*` patterns | `compiler`, `server`, `bench` | `model.Wildcard` |
| "Did you mean" | `treo`, `compiler`, `server`, each with its own distance | `model.NearNames`, with Treo's |
| Reading and writing JSON | `model`, `cluster` | `model.Json` |
| Importing the library in tests | `treo`, `compiler`, `verify`, and twice in `sim` | `Treo.libraryImports` |
| YAML | Jackson in `compiler`, SnakeYAML Engine in `bench` | SnakeYAML Engine |

Left as they are: `verify` has its own CEL bridge and union-find on purpose; the client's error codes repeat the engine's, since it may not depend
on it; and `bench` reads a placement rule's four keys itself. The other pairs that a search for repeats found in the Java product code are
lists of fields and constructors. No file was split. A search for unused members found only public client methods and one in `cli`, which is gone.
