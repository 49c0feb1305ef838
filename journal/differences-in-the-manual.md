# Where the manual of 0.4.0 promised too little, or disagreed with itself

A model that listed the promises of 0.4.0 found 25 such places. A promise stays as strong as it was first made, and whatever breaks it is a [known issue](../README.md#known-issues).

| Subject | Outcome |
|---|---|
| Progress, "or is disabled" | The bound is for a step that stays enabled. Of two rivals only one can fire, so "loses a request to an older step" stays. |
| Rivals that are out of reach; starvation | Promise 5 now excludes both. A low input waits only while the high one can flow, which is what a priority means. |
| The bound and patience; a place after a failover; the 2 s; late verdicts; a wide deploy | The promises stand, and the README has what still breaks them. |
| A slow writer is passed | The semantics now say so only of one that is out of reach. |
| Step ids; jobs' outputs; runs of bad items; the load balancer | The product was mended. |
| Blame; a new name's 412; a closed connection; a late `resume`; two copies that wait | They were limits "by design", and are now only known issues. |
| The wait for the catalog | It is listed with the other waits. |
| `recover`; a cluster of one | The promises now say what each keeps. |
| Tokens without quotas | Their load competes, and isolation holds. |
| Sessions | `UNREACHABLE` ends only one that never opened. The half second is for named clients. |
| Statuses | A stream's `SUPERSEDED` and `FORGOTTEN` are no statuses of an HTTP put or take. The table now gives an erased name its 412. |
| "Held" | It has one definition. The page on performance names its further demand. |
| Unstated: stale repeats, held timeouts, a `join`'s items, restored step ids, JSON fields | All are now in the manual. |
| Kept outcomes | Unchanged. `--forget` is an operator's order, and a worker's name is erased only if it has taken nothing but jobs. |
| Capacity | Unchanged, and **less than "only the disk limits its bytes"**: a backlog takes 400 bytes of heap for each MiB, and open groups and jobs take heap too. Writers then wait. |
| Neighbours | Unchanged, and **less than the aim that a fragment "knows only its neighbours"**: messages stay between neighbours, but a fragment mirrors its subtree, or in a [mesh](meshes.md) all that its steps may touch. |
