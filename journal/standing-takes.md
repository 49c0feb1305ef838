# Standing takes

A `lossy` drops an item if no take waits at its port, and a priority passes over a reader that is absent. With partitions, each has its own port.
So a reader of `NAME/PORT` must have a take at all of them, with no gap. [That can bring more items than it has callers](routing.md#what-cannot-be-had).

| Option | Verdict |
|---|---|
| The port awaits a reader that goes round, as it awaits one that was sent away | Each put would wait for the round, up to 0.4 s, and for a dead reader's lease. A `lossy` is there to never hold its writer. |
| One take at each partition, with a handler for each | While one handler is busy, its partition drops jobs beside the idle ones. A burst for one key does too. |
| Timed takes, with their successors sent early | In a failover they end unreplaced. |
| **A take with no timeout at each partition for each caller, and a place for the surplus** | It drops only what the same connector would drop without partitions. |

The libraries know such a port by `saves_requests`, which each stream tells. So a change that adds a `lossy` reaches open readers, and the servers need nothing new.

| Reader | Keeps the surplus |
|---|---|
| One with a name | Under that name |
| One that iterates, and `take --follow` | It wants all that comes. |
| A worker | Under the jobs' leases, which it renews. So it needs no more handlers than before. Once all have been busy for 0.2 s it withdraws its takes, since another worker may be idle. |
| A single take without a name | Nowhere, so it is rejected. |

A take that stands gets no verdict, and one behind it cannot be refused first. If a patient caller waits beside one whose time is up, that one is refused a second later, if each partition's leader is answering and has given nothing.
