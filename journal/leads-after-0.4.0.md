# Tests and leads after 0.4.0

## What independent model testers did

| Part | What held | Bugs shown |
|---|---|---|
| Clients, on 0.4.0 | | 4 |
| The core, with a record checked against the promises | About 200,000 operations under kills, pauses, cuts, wiped disks and moves: nothing lost, doubled or altered | 4 |
| The operator's tools | Backups, restores, adoption and drains under load; a rolling upgrade from 0.4.0 and back | 6 |
| The first fixes of changes, clients and tokens | Revocation and expiry on three servers; workers with bad results | 8 |
| The fixes of expressions, limits and backups | A mixed cluster with admin calls; a backup of 0.4.0; 240 random connectors with bad items | 4 |
| The later fixes of clients, redirects and changes | A rolling upgrade and back with three kills; 21,000 items through writers that kept closing | 3 |

Each bug has a page in [bugs/](bugs), or a line in the README. Many of the later ones were caused by fixes, so these want a tester too:
the fixes of `jobs` on a full disk, loops at a limit, handovers, repeats' tokens, a forced undeploy during a copy, and large puts; the rule of refusals; and the shuffled search.

## Leads

These are from reading, unless a row says otherwise.

| Where | Suspicion | How to try it |
|---|---|---|
| `Rollout.endWith` | A forced undeploy lives only in the leader's memory, so a connector may run on without its uncopied backlog. | Kill the catalog's leader just after the old parts go. |
| `Rollouts.await` | It says that a change will go on while it can still be refused. | Hold a change in its freeze for 25 s. |
| `Spill.forEachInHeap` | It may leave out keyed rows. | Restore many open groups into smaller heaps. |
| `Survey.giveUp` | A large item may make local steps need the parent's site. | Cut that site off. |
| `jobs` | Seen once: the wrapper takes a job that is nested 1,000 deep past the limit, and it becomes a dead letter. | Filter the output. |
| `jobs` | Settled results stay queued behind a large one that waits for the disk. | Pass 65,536 results on a full disk. |
| `Enclosure` | Seen in the simulator: a burst of bad puts got past `--max-bytes`. | Put without a pause. |
| `Effect.Note` | After a step back to 0.4.0, notes may push real entries out of a port's 256 erased names. | Go back with many saved requests under tokens. |
| `restore`, `recover` | Neither says that it lost the kept outcomes of undeployed connectors. | Undeploy with a kept take first. |
| The record | Seen once each: two short takes in a ring were refused 7 s after a fault, and a connector with 700 KB items stood for 7.6 s. | Record on quiet cores. |
| A lost reading shard | Seen once: eight short puts came though they were not acknowledged. They were probably `unknown`. | Log the answers. |
