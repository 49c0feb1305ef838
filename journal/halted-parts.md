# A bug stops only the connector that meets it

**The problem.** An engine that throws cannot go on, since its state is half changed. So its server gives up the lead. If the cause is in the saved state, or in a request that its client repeats,
each new leader throws too, and [all connectors of the shard stand still](bugs/one-bug-stops-shard.md).

**The rule.** A part that breaks two engines in a row is halted until the next order about its connector.

| Step | How |
|---|---|
| Whose work was it? | `Owner` holds the part that is running. Requests, messages and orders set it. Timers, chores, commits, searches aside and the disk's answers inherit it. |
| Twice in a row | The second failure comes within four terms of the first, in an engine that is under five minutes old. |
| The mark | The failed leader logs it as a fence before it gives way (`Halts`). So it binds all copies, and needs no catalog and no new format. |
| Halted | The part sleeps like one that does not fit the heap. It keeps its state, which counts towards the shard's memory, and obeys orders. HTTP gets 503, and streams try again. |
| The way out | A change or an undeploy pauses the part. It is then built again, and fires nothing, but finishes its rounds and hands over its items. If that fails too, it is halted again, and only `undeploy --force` ends rounds that are left. |
| A part that cannot even be built | Each new leader leaves it out at once. |

The mark names the release, so a release with a fix runs the part again. Servers of 0.4.0 ignore it.

**Options**, judged by reasoning.

| Option | Why not |
|---|---|
| Catch, and rebuild that part in the same term | Its effects are mixed into the open record, and its messages into the links. |
| Each server counts for itself | It takes up to six failovers, and `status` would depend on who leads. |
| Mark it in the catalog | A site that is cut off could not halt anything. |
| Halt at the first failure | A bug that takes a rare race would need an operator, where a failover mends it. |
| Date the failures | `recover` takes the greatest fence for a version of the catalog. |

**Costs.** The neighbours go through two failovers. Each chore allocates one more small object. A bug in the shard's own work, such as its links, has no owner and halts nothing. [Moves have one](bugs/move-breaks-target-shard.md).
