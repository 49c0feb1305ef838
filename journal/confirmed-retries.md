# A retry counts once its worker confirms it

A frozen worker with three takes waiting got a job three times, and the job failed though no handler had seen it. [Five mechanisms](workers.md#a-silent-worker) tried to end such takes
in time, and each left a case open: saved takes, a buffer before `work`, a failover, a worker that takes one at a time. No rule can close those. A worker that froze before a job and one that
the job crashed send the same bytes. Two more faults came from the libraries: [a poison job failed its neighbours](bugs/poison-job-fails-its-neighbours.md), and
[busy handlers lost their leases](bugs/busy-handlers-lose-leases.md).

So the worker says which it is. A take may say `confirm`, and a retry that it gets counts only once `result` has had its ticket. A first attempt counts on delivery, so it costs no round trip.
Any other take counts on delivery too, or the poison jobs of existing programs would never fail.

## How the buffer learns what the take said

The flag is at a port. The `jobs` may be behind transformers, cuts, folds and buffers.

| Option | Verdict |
|---|---|
| Treat every take as confirming | It needs no flag. A plain worker's poison job would run for ever. |
| Carry the flag in the step | Offers, votes, decisions and their stored records would each change, and behind a buffer there is no take in the step. Not built. |
| Ask the ports when a lease ends | They would have to store who got each ticket, and every expiry would wait for far shards. Not built. |
| Count by default, and have ports report confirming takes | A lost report, or a retry that still lies in a buffer, would cost a sound job a try. Not built. |
| **Ports report both kinds. Silence can be free only if the retry can get to a port where takes confirm** | In a connector without such takes every attempt counts, as in 0.5.0. |

`WorkTrails` follows the ways of `work` through each part, and tells the neighbours at cuts and split buffers. A port that it reaches looks for tickets anywhere in the items that it gives,
since a worker needs its ticket however the job is reshaped. If the ways have no buffer and no cut, first attempts are skipped by their first bytes. Other ports pay one test of a list.
A retry's `Standing` is a fifth mark in its row, and an effect names each port to which a confirming take has come. Both go wherever the table goes, and need level 3. A saved take keeps its flag in the log.

### A retry of which no port has told

This section describes 0.6.0. [Its search guessed, and has been replaced](attempts-on-their-way.md).

It was dropped, or it lies in a buffer, or its report is lost. **The rule: a retry that can get to a confirming port counts only on evidence.** That is its ticket at `result`, or the report
that only other takes have got it. So no fault, delay or shape can cost it a try.

That leaves two questions, and the buffer asks them when the lease ends (`RetrySearch`). Each part on the trail walks its ways behind the retry (`Walk`), and names the crossings at which to ask next.

| Question | The fact that answers it |
|---|---|
| Can it get to a confirming port? | Filters and transformers have no state, so the walk runs them on the item. Behind a rule, a cell or a keyed table the item is unknown, and passes all. It counts only when every part has said no. |
| Should it be given again? | The first walk to reach a queue notes where that ends. Once all below this mark has left, the retry is not there. It is given again when a whole way is clear, to a confirming port or to a waiting take. |

The second answer never decides whether it counts. Both only grow more certain, so answers may be late, repeated or lost. Nothing of a search is logged, and a new leader begins again.
A search costs a query and an answer for each crossing, once in a lease, and only for a retry that no take has got within its lease.

**What stays bounded if no evidence comes.** A retry that waits in a buffer adds nothing to it. One that a `lossy` drops is given once in a lease, with no error added to its row.
Its copies fill other buffers at that pace, up to their capacities.

| Option | Verdict |
|---|---|
| Silence is always free | Built first. A job that a `filter` dropped was given out for ever. |
| Silence counts if the ports are in the buffer's own step and shard | Built. It left that loop behind cuts and buffers, and counted the retries of a confirming take whose item had lost its ticket. |
| Give a silent retry again, for free, wherever it may be | Built. Keyed seed 1301 gave a job to plain takes for ever, each too late. A fifo before `work` filled with dead tickets, which a worker ran one at a time while the live ones expired behind them (`lapsed_jobs_circle_in_fifo`). |
| Guess from the graph: keep the lease if syncs and fifos lead to some port, be free after a fault, and else count | Built, and wrong both ways. An unread copy in a fifo kept a dropped retry leased for good. A transformer behind a fifo made a waiting retry count (`retry_is_lost_on_its_way`). |
| Give it again with the same ticket | No ticket would die in a buffer. But a worker that had been away for an hour would run the job once for each lease, and a lapsed ticket would still be honoured. Not built. |
| Give it again only while a take waits | A worker that polls with no timeout never waits. Not built. |
| Give it again when the buffers are empty | Under a steady backlog they never are. Hence the marks. |
| Have each channel report what it drops | It would put a cost in every step, and a lost report would leave the question open. Not built. |
| Skip the search while no confirming port is known | Built. But a port that was cut off when its first confirming take came has not been able to say so. Now its answer is awaited. |

## What the libraries do

A worker cannot tell which of its jobs killed it. So a job whose lease ran out runs by itself, and only that run is confirmed.

- **Which jobs.** The top bit of a ticket's serial says that the last lease ran out. A new field in the item would be lost in transformers, and a longer ticket would stop the libraries of 0.5.0.
- **Holding the others.** A worker may get many such jobs at once. It must renew them without confirming, so it puts 0 for the lease in the ticket. Release 0.5.0 takes that as a plain renewal,
  whereas it refuses a result with a further field.
- **A retry after an error** runs beside other jobs, and is renewed in the same way. Confirming it was the first plan. A job at its last try would then fail if a neighbour killed the worker.
- **Not chosen: run a lapsed job in company once more, unconfirmed.** A killed worker's jobs would come back sooner. But a poison job would kill one more worker, with all its jobs.

## Renewals and the user's code

| Library | What held renewals up | Now |
|---|---|---|
| Python | The interpreter's lock, and for asyncio the loop | A child process, the *keeper*, has the sessions. The program only runs handlers. |
| TypeScript | The event loop | The keeper is a thread. |
| Java | Nothing: handlers have threads of their own | As before |

A keeper that only renews was not built. A job that arrives while the lock is held would lie unread, and lose its lease. A shorter switch interval does nothing for one long call.
Before it confirms a job, a keeper waits for a word from the program, which may be stopped. The Python keeper first went on pinging while its program was stopped, and
`erased_worker_goes_on` failed. It now stands still with it. It ends its takes first, since gRPC's own threads answer the keepalive.

## What remains

- An attempt that waits for a part's answer keeps its lease while that part is out of reach, also where no take confirms.
- Beside confirming takes, a plain take's retry is free if a fault loses its report.
- A frozen worker's takes now get jobs until the keepalive ends its connection, after 20 s. That was half a lease. With 200 takes, one job in 100 missed the old wait of three leases.
- A retry that a confirming take and a plain one both get, as copies, is free.
- A worker that confirms nothing, and always crashes, gets its job for ever.
- A job is alone in its worker, and not in its process. Two workers in one process can still kill each other's jobs.
- The jobs of a killed worker run one at a time in each worker that gets them, and that worker takes nothing else meanwhile.
- Until `upgrade --finish`, and with the libraries of 0.5.0, every attempt counts on delivery, and nothing ends a silent worker's takes early.

## Tests

`SilentWorkerTest` has nine ways from the buffer to the port, with both kinds of take and failovers. It has eight in which a retry waits, and nine in which it is dropped. `verify` reads `confirm` from a history.
It demands that such a retry is free if syncs, fifos, delays and transformers lead to its port, and that all count if no take confirms.
It allows either for a plain take beside confirming ones, since it does not know where faults were. In the simulator's connectors with a `jobs`, none, a third, two thirds or all of the clients confirm.
`sim/seeds retries` draws such ways, and in the end every job must leave though nobody reads the copies. Behind a buffer, `verify` leaves many histories undecided: 183 of seeds 17 to 316, with the short search that those use.
The code that this replaced is in [attempts](attempts/watching-silent-workers).
