# A wide deploy stalls its shard

**Found by** an independent model tester of the limits (`faults/isolation/wide_deploy_stalls_shard.py --heap 4g`).

**How it showed.** While a topic with 55,000 buffers was deployed, a queue on its shard waited 5.1 s. Nothing was lost.

**Cause.** A profile of three servers that shared three busy cores shows no single hot spot.

| What | Share |
|---|---|
| The install, in one turn of the shard's loop: writing the part as JSON, and building its regions and buffers | About 70 samples of 10 ms |
| Collecting garbage while over 1 GB of new structure survives | Pauses of up to 1.5 s |
| The failovers that these set off, in each of which the new leader builds the regions again | 45 to 85 samples each |

**Attempt.** A young generation of 128 MB cut the pauses to 0.6 s, and the longest wait to 3.0 s. That is still over the bound, so it was not kept.

**Second measurement.** Three servers had four cores, on a machine with a load of 40 to 70. The wait was 5.1 s again.

| What | How much |
|---|---|
| The install's turn | About 100 samples of 10 ms: 24 for regions, 29 for `Rings.mark`, and the rest for JSON, stores and sharing |
| Reading the catalog's record, on every server's loop | 30 to 40 samples |
| The trial start at the catalog's leader, which builds the whole part once more | 940 MB allocated |
| Collections while that survives | 1 to 2 s each. A pause of 0.4 s costs a server its leads, and the catalog's next leader repeats the trial. |

A class histogram shows no large owner: each buffer with its reader's region is some hundreds of small objects.

**Second attempt.** Regions without cuts got their protocols at their first run, which `Firing` spreads over turns. The sender wrote the part's JSON, and `Rings` used lists instead of a graph.
The simulator's tests passed, but the wait was 4.5 s. With a young generation of 96 MB as well, no pause was over 0.3 s, and the wait was 2.6 s. These are single runs. Neither change was kept.

**What is left to try.** All of that together, with the ends built in instalments too, and a trial start that lets go of each region once it has run. A small young generation
costs every busy server more collections.

## Dormant pipes

A region that only joins one source to one sink now gets its protocols and automaton when both ends are first ready. The second attempt had built them at the first run, which every
region has at once, so it saved no memory. Three walks that hashed every buffer went too. These are for the topic of 55,000 buffers, on one engine.

| | Before | After |
|---|---|---|
| Heap kept for each buffer | 11.3 KB | 3.6 KB |
| Allocated for each | 19.0 KB | 6.2 KB |
| Processor time of the install's own turn | 0.68 s | 0.69 s |
| That of the turns after it | 0.53 s | 0.09 s |

**The script gained nothing.** On a busy machine it showed 2.2 s before, and 4.9 and 4.5 s after. A collection of 200 to 600 MB still takes 1 to 2 s. With a young generation of 64 MB no pause was
over 0.4 s, and the wait was 3.3 s; one server's heap still grew to 1.7 GB. The change is kept for the memory. `Footprint` still counts a pipe in full, since any may wake.

No single change will do: the install's one turn is already over 250 ms. The part has to be built beside the engine's thread and logged in pieces, and the definition not be parsed from JSON at each hop.

## A shorter turn

The sender now encodes the part, and an empty buffer gets no effect and no count of shared values. Those were about 40% of the install's turn in a profile. The script then showed 1.3 s on a
quiet machine, and 3.3 and 3.4 s on one with a load of 150. Just before, it had shown 1.5 s with a load of about 100. So the machine decides more than the code, and the earlier figures are no evidence
against dormant pipes. In that run two collections took 1.3 and 1.5 s, of which over 60% was the kernel backing fresh pages. Those without fresh pages took 0.33 and 0.37 s.
A limit of 250 ms would need another collector as well.

## Fewer builds

A profile showed the part being built ten times or more in one deploy: for the install, for each catalog leader's trial start, for each follower's rehearsal, and at each takeover.
These runs had three servers on three cores, on a machine with a load of about 45. The script allows 2 s.

| Change | Longest wait, s | Longest collection, s |
|---|---|---|
| None | 1.8, 2.8 | 1.6 in the second |
| Parts of over 128 MiB sleep in rehearsals | 1.1, 2.3 | 0.8, 1.4 |
| That, and no trial start | 5.9, 5.3 | 1.8, 1.8 |
| Sleep in rehearsals, and a young generation of 128 MB | 2.0, 1.7 | 0.24, 0.20 |

None was kept. Even without the extra builds, about 450 MB survive one collection, which takes far longer than the 0.4 s that cost a server its leads. Only the small generation
prevented that, but 256 MB already [raises a loaded cluster's p99 many times over](../cheap-gains.md), and G1 cannot be given another size while it runs.
So both are needed: a part of a third the size or shorter pauses, and an install that takes several turns.

## An undeploy that took 107 s to be refused

A fixer saw this once, with a connector that slept in 176 MB heaps. Every undeploy unpacked the connector's whole definition, though it needs that only to tell items from tokens, and a deploy
did so just to see that there was one. Each reading allocates about 200 MB for the topic above. Both now read it only when they need it (`TokensTest.theDefinitionIsNotRead…`). The 107 s were not
reproduced, so this is the likely cause, not a proven one.
