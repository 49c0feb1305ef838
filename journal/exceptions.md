# Where the documents narrow the promises

A model review of release 0.2.0 listed each sentence of the documents that narrows one of the five promises. This page says what became of each.

## Bugs

These are fixed, or in the README's known issues.

| Exception | Now |
|---|---|
| Very many cells or chained buffers fit no heap. | Gone: [memory is reserved first](unreserved-memory.md). |
| A crashed copy needs both others or a witness. | [Narrowed](two-copies-serve.md). The rest is `crash_while_third_away` and its neighbours, whose pages say why safety forbids serving. |
| A port in doubt holds all its clients. | [Narrowed](bugs/doubt-blocks-other-clients.md) to the operations of the step. What is left is in `DoubtTest`. |
| Backlogs have taken 30 s. | `failover_many_clients`. |
| Others can use up a shard's memory. | One connector's hoard [no longer does](unreserved-memory.md). Very many together still can, since each is owed a little and a heap is finite. |

## No fix is possible

| Exception | Why |
|---|---|
| Two copies lose data; `recover`; a lone server's disk; a false fsync | An outcome is acknowledged once two disks have it. If both lose it, it is nowhere. Waiting for all three would stop a shard at each failure. |
| "Exactly once" is about outcomes; a line that `take` wrote to a pipe is gone even if unread | Whoever sends the last message cannot know that it arrived. The receiver has to repeat, or save its `seq` with its work. |
| A request counts against a `lossy` or a priority only once it is saved | Before that, a crash leaves nothing that tells it from one that is still on its way. |
| A gRPC repeat without `waited_ms` goes to the back | The same: only the client still knows its age. The three libraries send it. |
| A port is in doubt until the deciding shard answers | The step needs a part that is out of reach, and either guess could halve it. Promise 4 asks for the delay. |
| A `lossy` or a low input waits while its region is partly unseen | The same promise: the unseen part may hold the request that forbids the step. |
| Two servers stop while either is down | The survivor cannot tell a crash from a cut, and both would go on. |
| A writer with a late vote is passed over meanwhile | A late server looks like one that has stopped, and no step may wait for a part that it does not need. The writer keeps its place. |
| A request is refused after 250,000 dead ends; `check` may say `undecided` | Finding a step is NP-complete, and with items a deadlock is undecidable. Both answers say that a budget ran out. |
| Byte limits hold writers back; a step over 64 MiB never fires; an item waits while `dead-letter` is full | Memory and records are finite, and the other way out is to lose items. |
| Data may not fit a smaller heap than it had | The same. |

## Asked for

| Exception | By whom |
|---|---|
| A `durability: site` part goes with its site | Its placement rule. |
| `undeploy --force`, `forget` and `--erase` drop items or outcomes | The operator. |
| An item that fails an expression goes to `dead-letter` | The interface. It is delivered there, once. |
| Priorities are waived where they rule out every step; a low input can starve behind a busy high one | The semantics. |
| A crashed reader with no name leaves its items kept | The same promise of exactly once: nobody knows whether it had used them. `collect` gives them back. |
| Changes and some moves pause a connector | The operator. The pause is bounded, and a change that cannot drain in 10 s is called off. |
| Tokens have no quotas | Nobody: quotas would be a new feature. Memory and search time are shared by connector and client, whatever the token. |
