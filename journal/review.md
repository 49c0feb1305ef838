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
| A restarted writer needed its values to read its kept outcomes. | `recall` in the engine and gRPC, `kept` in HTTP's `resume`, and `keptOutcomes()` in Java. |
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

A runaway that makes channels cannot be told from the largest connector until it passes the limit.

## Assumptions about libraries

CEL was probed with 33 expressions. SOFAJRaft 1.4.1 was read in its source; gRPC's use was read, and one call probed.

| Library | Assumed | In fact | Now |
|---|---|---|---|
| CEL | `maxRegexProgramSize` bounds a pattern's cost. | It is checked after compiling. An item with the pattern `((a{1000}){1000}){1000}` filled a 400 MB heap in 2 s, and a server exits on that. | Patterns are screened first, in connectors and in items. |
| CEL | Numbers compare by value across types. | `-0.0 < 0` is true, and `-0.0 == 0` false. | An item's -0.0 is read as 0.0. One that an expression computes is still below 0. |
| gRPC | A channel can be built for any `HOST:PORT`. | A host with an underscore throws, on the thread whose timer serves all its sessions. | The Java client refuses such an address, and leaves out those that it learns. |
| gRPC | 2,000 characters fit in an 8 KiB header. | Outside ASCII a character takes up to nine bytes. | Such messages are cut shorter. |

In SOFAJRaft, no wrong assumption was found in `apply`, `stepDown`, voting, `electSelf`, `TimeoutNow`, `AppendEntries`, or the log manager's
handling of conflicts and snapshots. Its replicator and snapshot copier were not read. Two things to keep in mind: `stepDown` goes on
when saving the term fails, so `Health` must stop the copy; and a full disk queue refuses one record and takes the next, so its size must stay
above what can be outstanding.

## Logic that was written twice

| What | Was in | Is in |
|---|---|---|
| Limits of a connector | `treo`, `compiler` | `model.ConnectorLimits` |
| Erasing syncs | `compiler`, `automaton` | `model.MergedNodes` |
| `*` patterns | `compiler`, `server`, `bench` | `model.Wildcard` |
| "Did you mean" | `treo`, `compiler`, `server`, each with its own distance | `model.NearNames`, with Treo's |
| Reading and writing JSON | `model`, `cluster` | `model.Json` |
| YAML | Jackson in `compiler`, SnakeYAML Engine in `bench` | SnakeYAML Engine |

Left as they are: `verify` has its own CEL bridge and union-find on purpose; the client's error codes repeat the engine's, since it may not depend
on it; and `bench` reads a placement rule's four keys itself. The other pairs that a search for repeats found in the Java product code are
lists of fields and constructors. No file was split. A search for unused members found only public client methods and one in `cli`, which is gone.
