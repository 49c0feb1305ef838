# Leads after 0.4.0

Three independent model testers looked at 0.4.0. The one of the clients showed four bugs, which have pages in [bugs/](bugs).
The other two lost most of their time to an outage. The tester of the operator's tools ran nothing. The tester of the core ran one probe, with no fault:
items of 700 KB at cut filters were neither refused beside partners nor left without a verdict.

These are from reading, unless a row says otherwise.

| Where | Suspicion | How to try it |
|---|---|---|
| `Mending.mend` | It only logs a failure, and a second `recover --all` returns before mending. | Kill the answering server between forcing the shard and the mend. |
| `Rollouts.await` | It says that a change will go on while it can still be refused. | Hold a change in its freeze for 25 s. |
| `Captures.led` | It may back up a stopped catalog. | Roll the catalog back, and take a backup. |
| `Spill.forEachInHeap` | It may leave out keyed rows. | Restore many open groups into smaller heaps. |
| `Rollbacks.recordAdoption` | It skips no terms. | Adopt folders that were copied at different instants under load. |
| `Closings.judgeAll` | A search that runs out of work leaves no verdict. | A large timed put in a busy cut region. |
| `Waits.examine` | A large old put may use up the work of younger requests. | The same, with patience. |
| `Survey.giveUp` | A large item may make local steps need the parent's site. | Cut that site off. |
| `jobs` | Seen once: the wrapper takes a job that is nested 1,000 deep past the limit, and it becomes a dead letter. | Filter the output. |
