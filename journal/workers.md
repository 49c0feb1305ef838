# Workers, and names that expire

The manual has [today's rules](../docs/internals/libraries.md#workers). This page has the reasons.

A worker for `jobs` needed two sessions, a timer and two durable names. Shared names ended each other, and each fresh name that was killed
stayed among a port's 65,536, with the jobs that it had taken. [The manual](../docs/clients.md#workers) has what one call now does.

## How the servers know a worker

| Option | Verdict |
|---|---|
| A flag in `Open`, saved with the client | It needs a new effect, which moves, changes, backups and HTTP must each carry. |
| Erase every throwaway name after a while | A throwaway reader of a `fifo` holds the only copy of its items. |
| Expire all names at a `jobs`' ports | A durable name's outcomes are promised for good. And a filter or a cut may lie between the buffer and its port. |
| **A reserved prefix, `tmp-ephemeral-`** | The name already travels everywhere. No format or message changes, and a put or take pays nothing. |

A worker that is pointed at the wrong port must lose nothing. So the server looks at the kept items themselves when the name expires, and keeps one that holds anything but a leased job.
For that it never seals such a name's outcomes. The library stops at the first such item, and leaves it unacknowledged.

Erasing at the end of the stream would need no timer. But a worker that only reconnects would then lose the jobs that were on their way, and each would cost a try and a whole lease.
So a name has 10 s, as a saved request has. That is no limit on how fast workers may come, since a full port erases the longest absent at once.

An erased name leaves no tombstone. Its first stream pins a generation of its own, which ends with the name, so a session that comes back hears `FORGOTTEN` and opens a new name.
It was to repeat its reports there, because a ticket counts once. That and the prefix [proved wrong](bugs/erased-worker-repeats-report.md).

## How a worker knows its lease

An argument would drift from the connector, `describe` needs an admin's token, and a fixed short period costs a put for every running job. The ticket now ends with the lease in milliseconds.
A change that shortens the lease to under a third can therefore cost a running job one try.

## A silent worker

[Confirmed retries](confirmed-retries.md) have replaced all of this section. Its code is in [attempts](attempts/watching-silent-workers).

A worker renews at a third of the lease, so a job comes back no sooner than two thirds of a lease after its worker falls silent. By then that worker's takes must be gone.

| Option | Verdict |
|---|---|
| Count no try for a take that lacks `done` | It misses a worker that froze while it ran the job. And a job that kills its workers would never fail. |
| Let the engine pass over the lane | Pings do not reach the engine. Verdicts and reasons would each need a new state. |
| One short limit for all workers | Every busy event loop would reconnect, even with a lease of an hour. |
| **Redirect a stream that has waited silently for half a lease** | Every library handles that already. `WorkerWatch` reads the lease from the tickets that pass. |

That never acts before a ping is 150 ms overdue, and needs pings and a ticket that it can read. So the engine has a rule of its own, with no timer:
**when a lease ends, the takes of the client that got the job are answered `unknown` and withdrawn**, before the job is offered again. A live client repeats them.
`Holders` learns that client from the step. If it cannot, as after a failover or behind a buffer, it [asks nobody](bugs/expiry-withdraws-others-takes.md).

| Option | Verdict |
|---|---|
| Withdraw every take at `work` whenever a lease ends | It would replace `WorkerWatch`. But one dead worker would have thousands repeat, and a spare worker would pass a preferred one meanwhile. |
| The holder's rule alone | When a site is cut off, each of its workers would cost the job a try. So `WorkerWatch` stays. |
| Include a client that takes one at a time | Take two runs: it gets a job, sends its next take, and then either waits, having given the job up, or freezes. The servers get the same bytes. Only an `unknown` would tell them apart, and in the first run that is the ordinary way to get a retry. |

Saved takes are left alone, since their client may only read a copy of `work` behind a `lossy`. Withdrawing them and awaiting their repeat was built first. It broke the promise of how
a saved request ends, and `SavedRequestOracle` failed (`polled 417`).

A port on another shard [is told which steps' leases ended](bugs/far-silent-worker-uses-up-tries.md). One behind a buffer, or after a failover, has only `WorkerWatch`.

The rule was also tried with no exceptions. `silent_http_worker_uses_up_tries --way later` and `--way saved` then pass. But a live HTTP client that waits for its job's retry gets 503
(`expiry_withdraws_live_saved_take`), and a `lossy` loses a live reader's copy (`SilentWorkerTest`). It was undone.
Counting no try there was not built: a saved take must get the job while its client is away, and a lease without a result must end an attempt. Those two promises leave no other outcome.

## Numbers

`faults/isolation/killed_workers_leave_nothing.py`: 100,000 Java workers, 5,000 to a process, each finished one job and was killed with a second. All 200,000 jobs left once.
The fullest server's `queues` pool rose to 58 MB, most of it the rows of leased jobs, and ended at 77 KB with no names.

`benchmarks/keyed --loads library-jobs` runs sixteen Java workers in place of `bench`'s relays. At 20,000 jobs of 1 KB a second, on four overloaded cores, their process took 20 µs for each job, and the servers 107.

## What remains

- A handler that hangs keeps its job for as long as its process lives.
- Names that are at a port when it is undeployed stay with its other outcomes, until it is deployed again or forgotten.
