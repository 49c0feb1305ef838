# Takes that come and go hold up a put before a branching `lossy`

**Fixed, except for closed connections.** The model that ended [refusals without proof](../unseen-is-not-absent.md#only-with-proof) noted it, and another measured it in `Lockstep`.

**How it showed.** A put feeds some `lossy` channels, each of which leads to two readers on two other shards, 40 ms away. Each reader takes about every 50 ms.

| The put's longest wait in 8 s with 8 channels, three seeds, if takes | Before | Cancelled takes stay | And younger steps wait |
|---|--:|--:|--:|
| time out after 20 ms | 0.3 to 0.4 s | The same | The same |
| are cancelled after about 20 ms | Served once | 0.3 to 0.4 s | The same |
| are served by near writers | 2.0 to 3.4 s | The same | 0.7 to 0.9 s |
| Both | Served once | 2.0 to 3.3 s | 0.8 to 1.0 s |

**Cause.** No one fragment can settle such a loss, so a round falls short if a take comes or goes. A take that has timed out [stays until a try commits](../../docs/internals/rounds.md#one-instant), so each try gains a port.
One that was cancelled or served left at once, and the next try started from nothing.

**Fix.** Takes no longer leave between tries.

- After a round has come to nothing, a cancelled take at a port that can be a reason is offered as closing, and waits for its verdict. It may get an item meanwhile, as one may that a round holds.
- Younger steps wait until that round has let go, or is late. Its ends came free one fragment at a time, and near writers had the first before the put could be tried again. This costs those writers a sixth of their steps.

Neither needs a new message.

| Option | Verdict |
|---|---|
| Put each cancel off for 300 ms | Tried: 3.1 s. A fixed time does not last until a try commits. |
| Hold the ports still, and queue requests and cancels until the decision | Not built. A request would then not be saved within a commit, and its partner could time out beside it. Arrivals need not be stopped, since each spoils only one try. |

**Open.** A close cannot be put off, since nobody would hear of the item. `SpoiltAbsenceTest.norIfTheirConnectionsClose` is expected to fail.

**Area:** progress
