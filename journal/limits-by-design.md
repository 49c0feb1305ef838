# Why these limits are by design

The manual states the limits. These are their reasons.

| Subject | Limit |
|---|---|
| Failures | A shard runs while two of its three copies do. A copy that has restarted must hear from both others, or from one and a witness, which may be its own machine, before it votes. [Promises](../docs/promises.md#under-which-faults) has the cases. So two intact copies may wait for a third: they cannot tell a restart from a disk that was put back, and serving could lose items. `recover` ends the wait, and loses nothing if both are intact. |
| Timeouts across a cut | A request may complete shortly after its timeout, with a partner or a value that came before the verdict. Shards share no clock, and a fragment that has voted cannot refuse. The outcome is true. |
| Blame | Where nothing shows which of two items spoils an expression, the acknowledged one [becomes a dead letter](../docs/semantics.md#when-an-expression-fails) after ten refused puts, though it may be good. A bad one would otherwise block its buffer. |
| Order after an outage | Requests that were saved at parts which restarted out of touch have no known order. If all of a connector's leaders were lost, a saved request can look younger than an unsaved rival until it is repeated. In a cut region, one that was sent behind another stays so. No time of day is read, so the outage's length is unknown. |
| Kept outcomes | They never expire. Those of a client that is gone stay until you [collect](../docs/cli.md#a-client-that-is-gone) them. |
| Throughput | Each shard has one thread, and a fragment runs on one shard. More servers help only if there are more regions or connectors to spread. |
| Steps across a cut | A `fifo1` that is filled and emptied across a cut allows one step in each round trip. Give it more places. |
| Moves | What one shard runs of a connector [moves](../docs/operations.md#moving-and-balancing) as a whole, to a shard that runs none of it. To split or join such parts, `move` pauses the whole connector, as a change does. |
| Deadlocks | `check` may answer `undecided` for a connector with many states. |
| Security | See [what is not protected](../docs/security.md#what-is-not-protected). |

## All the numbers

| Limit | Value | Past it |
|---|---|---|
| A value | 2 MiB. In JSON: 1,000 levels, 1,000 digits in a number, 50,000 bytes in a key. | 413; 400 |
| `seq` | 2⁵³ − 1, and at most 65,536 past the client's `done` | 400; 429 |
| A client's name; a port's address | 256; 512 characters, none of them a control character | 400 |
| Clients of one port | 65,536 | 429 |
| Waiting puts of one connector on one shard | 64 MiB | 429 |
| A gRPC request; streams on a connection | 8 MiB and 65,536 operations; 16,384 | `TOO_LARGE`; they queue. |
| A gRPC response | About 1 MiB, plus one value | It is split. |
| An HTTP body at a port; an admin request other than `deploy` | 3 MiB; 64 KiB | 413 |
| A deploy's JSON | 64 MiB. Reading it must fit half of the heap, at 5 bytes for each of its own, 90 for each string and 25 for each other value or key. | 413; 409 |
| Admin calls at once on one server | 512 | 429 |
| A token; the headers of a request | 32 KiB; 48 KiB | It is not issued; the request fails. |
| Clients' connections to one server | Seven eighths of its limit on open files, leaving 384 | As for [memory](../docs/limits.md#memory) |
| An idle HTTP connection | 5 minutes | It is closed. |

| What | At most |
|---|---|
| A Treo file; a placement file | 4 MiB; 1 MiB and 1,000 rules |
| Channels, with a router as one; nodes | 500,000; 1,000,000, if [the heaps have room](../docs/limits.md#memory) |
| The expanded connector, as JSON | 64 MiB, which is about 200,000 queues |
| Places in a fifo, `delay`, `join` or `jobs`; tries | 1,000,000,000 |
| Members of a list or range, assignments of a predicate | 500,000 |
| Characters in a name; a string | 200; 65,536 |
| Different expressions | 10,000 |
| Nested brackets; levels of syntax | 32; 200 |
| Levels of nesting while expanding (a recursive call takes about four) | 10,000 |
| Steps to expand a connector | 4,000,000, and 32 for each channel made so far |
| Ports of an `#RBA` component; nested operations in a rule | 256; 32 |

## Limits of expressions and steps

An evaluation that passes a limit [fails](../docs/semantics.md#when-an-expression-fails).

| What | Limit |
|---|---|
| An expression | 4,096 characters, nested 64 deep |
| One evaluation | 10,000 iterations, and 4 million units of values handled (an element, or 4 characters). A search in a text, `join` and `distinct` count the product of their operands' sizes; `lists.range` and `sort` count 8 for each element, and `split` 2. `flatten` and `format` count what is nested once for each level, and `format` all the digits of a double. Naming a list or an object of the item, even to look up one element, counts an eighth of all that is in it. |
| A regular expression | 4,096 characters and 500 instructions. Its length times its longest repeat of a character and all its repeats of groups is at most 500,000. With `(?i)` it cannot name U+1C80 to U+1C88, even in a range. |
| An expression's result; all results in one step | 1 MiB; 64 MiB |
| The different values that one step gives to ports, buffers and cells | 64 MiB. If expressions make them, that takes heaps of 1 GiB with three copies each. In general it is a thirteenth of the heap, less its connectors and 128 MiB (a seventeenth with four copies, and so on), or three tenths of [the shard's share](../docs/limits.md#memory), or 8 MiB, whichever is most. One of its puts is refused. A step without a put waits until it fits, and `why` says so. |
| JSON that an expression reads | Nested 1,000 deep. All its items together have at most 2,097,152 keys and values, where 32 characters count as one more. Any two items fit. |
| Evaluations that read or compute over 64 KB | A server works on one at a time for each GiB of its heap. The others wait. |
| The items that one `inspect` lists | About 1 MiB of each buffer and 4 MiB in all, dead letters first. Every buffer's count is given. |
| The search for one writer's step | 250,000 dead ends. The request is then refused with this cause. A join avoids most of them if its guard is equalities of fields, joined by `&&`. |
