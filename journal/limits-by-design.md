# Why these limits are by design

The manual states the [limits](../docs/limits.md). These were their reasons.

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
