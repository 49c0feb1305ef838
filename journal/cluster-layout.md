# The cluster's packages

**The problem.** `control` had 48 files and `shard` 65, each in one flat package. `control` and `upgrade` imported each other. `Copy` had 724 lines and five jobs, and
its verdict on whether a shard may serve could be tested only through running servers. Partitions and five copies were to be built there.

**The cut.** A script listed which class names each file uses, and the packages were drawn around the knots of that graph. A second one moved the files with
javac's tree API, and made public exactly what was then used from another package. That kept the move mechanical, so work in progress on those files rebased over it.
It missed one type, which was only inferred.

| Cycle | Broken by |
|---|---|
| `control` and `upgrade` | `upgrade` needs only what decides where items go, which is now `control.carry`. |
| A shard's state and its host | The state starts the engine and knows the halts. The host only logs them. |
| Chunks and copies | Repair sees a `ChunkHolder`, with six methods. |
| Losses and copies | The two classes that send messages for a copy moved to it. What is left judges, and sends nothing to neighbours. |

`LayersTest` is a list from the lowest package up. The engine's names for each package all that it may use, which is stricter. Here that would be over 200 pairs, and
each new feature would edit several.

The top package is both the API and the place where a member is put together. Moving `RunningMember` out would leave `Member.start` as a cycle, so the test counts three classes as a layer of their own.

**A copy** is now `Copy` (its group and machine), `EngineTerms` (starts and ends engines), `EngineSurroundings`, `NeighbourCheck`, `HeapShare` and `CopyReporter`. `Serving` is the verdict, a function of the
log and a view. It first took the copy's own evidence of a rollback and compared that with the same view. That would have been wrong: the evidence may be of a later version than a view that was read
before it, and would then not count. So the caller checks it against the latest view.

**Not moved.** The two drills that need gRPC and HTTP stay in `server`, and the rest are in `shard.warm`.
