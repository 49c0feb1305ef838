# Simulating whole clusters

**Problem.** The engine and Raft got 5,000 seeds in each test run, and the 30,000 lines of `cluster` two, of twelve calls each, on real sockets. By their pages, 26 bugs of 0.5.0's making
were faults and orderings among admin calls. That code blocks: it sleeps, waits for futures, and holds locks across calls to other servers.

## Options

| Option | Verdict |
|---|---|
| Rewrite the control plane as state machines, like the engine | Not built. It is most of `cluster`, and reads well as it is. |
| More fault scripts | Tens of seconds each, and a failure does not come again. |
| An agent that rewrites the JDK's clocks and timers | Not built. It needs no seam, but nothing in the product would show what it relies on. |
| Virtual threads on one carrier, scheduled by the seed, behind a seam | Chosen. |

## The seam

An `Environment` has the clocks, timers, threads, random numbers, heap and cores. Code finds it through its thread, so no signature changed. A real server reads one static flag, which is never set, and uses
the one real environment. `Hardware` gives a member its transport and disk. Static state became `PerServer`, and five monitors that were held across waits became a `Mutex`. `ArchitectureTest` refuses
code that goes round, and at once found a `shuffle` that the search by text had missed.

`benchmarks/cost` on three servers, with `handoff.yaml` at 100,000 puts a second, timed alternately on 32 cores: a put cost the servers 65.7, 59.2 and 62.5 µs before the seam, and 60.5, 61.3 and 58.6 µs with it.

## The scheduler

Each wake-up of a thread is an event on the simulated clock, up to 50 µs later, and in some seeds now and then up to 2 s. A crash abandons the threads. A timed wait is an untimed one that the scheduler interrupts,
since the JDK's own timeout would start a real timer.

What broke replay, in the order found:

| Cause | Mend |
|---|---|
| Hash tables keyed by identity or by enums | `-XX:hashCode=2` makes all those hashes equal. |
| `Set.of` and `Map.of` iterate by a salt of each JVM | The simulator overwrites the salt. Replacing their 77 uses would have held only until the next. |
| The JVM's start had already compiled their iterators, with the old salt | They are compiled late, and never inlined. |
| Two runs in one JVM met at a monitor in Jackson, and a JDK thread woke the loser | The carrier waits for that, and the thread goes on as if it had never stopped. |
| They met at a library's `ReentrantLock`, mostly while caches fill | Any wake-up from outside spoils the run, which begins again. |
| A virtual thread's hash is its id, so `shutdownNow` interrupted in another order in each run | The simulator sets the lower half of each id. |

Two mends were wrong. Holding back a thread that was woken from outside hung all runs, since it held a shared lock. Letting it go on under `synchronized` crashed the JVM: a carrier must hold no monitor.

## Cost

A seed simulates about 20 s, with some 20,000 messages, and takes about 2 s of a core on a machine whose 32 cores were all busy. 500 seeds took 228 s on four, and 620 took 170 s with the second compiler, when the machine was quieter. The profile is flat: JSON has 18%, and the steward's rounds 11%.
The second compiler took 134 of 225 processor seconds in a run of 40 seeds, so short runs go without it.

## The judges

`AdminModel` makes one call at a time. Here calls overlap and some never get an answer, so `NameModel` searches for an order, as a checker of linearizability does. Counts are judged by conservation: the acknowledged items
that are missing must equal what purges, forced undeploys and `dead drop` said, or exceed it only if one of those ended unknown.

The check that each admin method succeeds showed that `dead add` and the storing of a backup's chunks never had in 500 seeds. One connector now has a filter behind its queue, and bulky seeds end with a backlog.

These guesses of the judges were wrong, and the product right: a forgotten name that kept nothing needs no `--reuse`; a stray part is kept after a recovery; a change is refused when the definition was lost with the catalog.

## Does it find bugs?

It found [a queue that `recover` left stuck](bugs/mended-half-never-gets-items.md). Ten fixes were undone, and `sim/planted-bugs/cluster` has the patches that were caught. The 26 were never listed, so these are of that
kind: three of the five that were named, and seven more from 0.5.0's pages.

| Bug | Seeds until one failed | By |
|---|---|---|
| `refused-undeploy-has-undeployed` | 3 | `NameModel` |
| `repeat-denies-its-change` | 6 | `NameModel` |
| `force-erases-kept-takes` | 6 | A client's repeat |
| `undeployed-outcomes-vanish-unsaid` | 13 | A client's repeat |
| `step-ids-repeat` | 17 | `Ledger` |
| `retried-letters-are-denied` | 35 | The answer of `dead retry` |
| `restore-forgets-forgotten-names` | 73 | `NameModel` |
| `repeated-recover-names-nothing` | 17 | A client's repeat |
| `recovered-cut-never-steps` | Not in 250 | |
| `deploy-erases-restored-definition` | Not in 250 | |

The simulator was not blind to this list. `force-erases-kept-takes` and `restore-forgets-forgotten-names` passed their first 60 seeds, so clients came to repeat settled operations, and a backup to follow the audit.
The race with `--forget`, the kill during `recover`, the second disaster and the trial before a restore were all added with these bugs in mind.
`repeated-recover-names-nothing` passed 1,000 seeds, since the kill hit the call that only asks for a version. Once it hit the answer, 2 of 200 seeds failed with no bug planted: [the fix was incomplete](bugs/repeated-recover-names-nothing.md).
`lost-chunk-wedges-catch-up` needs two bad disks, and `forgotten-force-leaves-hollow-queue` a copy of a backlog that lasts. No seed has the first, and neither was planted.

## The long run before 0.6.0

The aim was 50,000 seeds from 100000. They ran in batches on a machine that other tests kept busy, each batch on the latest build.
**Only about 22,400 were completed**, since a seed took 2 to 2.6 s of a core there.

| Build | Seeds | Failed |
|---|--:|--:|
| d0d370b7 | About 2,400 | 6 |
| 19de7069 | 5,000 | 2 |
| a7bede42 | 5,000 | 3 |
| d350a0ac | 7,500 | 1 |
| 08eb5ad0 | 2,500, and part of three more batches | 1 |

| Cause | Seeds | Fault of | Fix |
|---|---|---|---|
| A keyed buffer's inputs stayed closed | 100055, and by its symptom 100094 | The product | [Run it again](bugs/cancel-waits-for-good.md) |
| `recover` brought back a used step id | 100332 | The product | [Skip by terms](bugs/recover-revives-step-id.md) |
| A drain spun when the catalog's leader was deposed | 100360 | The product | cf4c98b4 |
| A cluster stayed stuck around a `recover` | 100721, 101395, 106817, 110779 | The product | [Three rules](bugs/recovered-cluster-is-stuck.md) |
| A take at an earlier division forbade every later one | 113, once `Archive` drew partitions | The product | [Judge only the latest](bugs/fewer-partitions-strand-items-taken-ahead.md) |
| A shard that was started without an absent copy did not take it back | 108095, and by its symptom 119010 | The product | [Open](bugs/half-started-shard-lacks-a-copy.md) |
| A shard that was put back amid moves named no command | 123337 | The product | [Open](bugs/put-back-shard-names-no-command.md) |
| `Rebuild` failed a write that was no fetch | 106377, 111952 | The scenario | [Listed](changed-tests.md#the-cluster-simulators-audits) |

None lost or doubled an item.
