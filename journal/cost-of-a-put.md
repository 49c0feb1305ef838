# The cost of a put

On twelve two-core machines at 60,000 puts a second, a server took 0.6 of a core, and was to take 0.4. Two thirds of that was Java code
on its loop. The profile was flat: applying committed records 17%, planning and firing 17%, frames 17%, gRPC 18% and TLS 14%.

The aim was to halve the cost. **That was not reached.** Two changes nearly halve the time of applying, and one flag keeps the collector
cheap. By the shares above they save about a tenth of the loop's Java time, and most of the collector's.

## How it was measured

All on one shared 32-core machine, at a load of 30 to 115.

- **Clusters:** three servers with TLS and the flags of two cores, under Quaymark. Variants ran at the same time. The figure is the
  processor time of all three servers for each put, by thread, over 20 s.
- **One thread:** an engine with 40 connectors of Quaymark's manifest, without filters or cuts, and 512-byte items. Each record was
  applied to two followers, with 2 MiB of memory swept before each to empty the caches. The figure is the thread's processor time.
  The program was not kept.

**Batching hides everything else in a cluster.** Nearly the same code took 73 µs a put while the machine was overloaded and records were
large, and 250 µs while it was calm and they were small. Fsyncs alone went from 7 to 52 µs. So the clusters' totals could not show a gain
under a tenth, and only the collector's threads and the one-thread figures are used below.

## What was kept

Nanoseconds for each put on one thread, in two runs each, with 10 and with 30 puts in a record:

| Code | A follower, 10 | A follower, 30 | The leader's turn, 10 | The leader's turn, 30 |
|---|---|---|---|---|
| fa9d29e | 1,727, 1,769 | 1,418, 1,524 | 6,400, 6,770 | 6,088, 6,316 |
| Only the backlog (25b4b3d) | 1,142, 1,133 | 1,043, 1,047 | | |
| Only the ledger without look-ups (8c77ce8) | 1,414, 1,559 | 1,019, 1,231 | 5,794, 6,451 | 4,854, 5,767 |
| Both | 947, 984 | 793, 896 | | |

**The backlog.** Nobody waits for a copy's committed state, so up to 512 KiB of records gather and are applied together. A takeover, a snapshot,
an order and a reader that the copy feeds catch up first. It gains nothing while records are large anyway: in overloaded clusters,
applying was 9.7 to 10.1% of the Java time without it and 8.4 to 9.2% with it. A copy that feeds a reader gains nothing either.

**The ledger.** A use went through a hash map, the end's definition and a ring of pages. An end now refers to its first ledger, and
a ledger to its open page.

**A floor for the young generation (446fdc2).** G1 was given a largest size and a pause goal of 20 ms. One slow pause made it shrink the young generation to 5% of
the heap. Items in flight then survived each collection, so the next pauses were slow too. At 10,000 puts a second, with a largest size of 768 MB:

| Young generation | Collections in 135 s | Heap after one | Collector's threads, µs a put |
|---|---|---|---|
| Left to G1, machine overloaded | | 367 MB | 35 |
| Left to G1, machine calm in the last 20 s | 99 | 320 MB | 7.4 |
| Fixed at 768 MB, beside that | 6 | 42 MB | Under 1.4 |
| At least 40% of the heap, machine overloaded, 15,000 offered and about half of it completed | | | 4.5 to 9.6 for each put offered |

A share was chosen over a fixed size because a user may set a small heap.

## What gained nothing

None of these was committed.

| Attempt | Result |
|---|---|
| The JVM's usual inlining depth | In a cluster, 92.6 µs on the loop against 96.3, which is noise, for 104 s of compiling against 49. On one thread, 6,059 ns against 6,785 as medians of three that overlap. The shallow flags stay. |
| The serial or the parallel collector | On one thread 6,338 and 6,380 ns against G1's 6,785, also overlapping. **Wrong guess:** that G1's write barrier was the 4% that profiles give to `Sharing.added`. In a cluster the serial one saved only what the floor saves. |
| No concurrent refinement in G1 | It saves 9 µs while the young generation is small, and nothing once it is large. |
| No recycling of Netty's objects | No change that could be told from noise. |
| One array for each thread in which to encode responses, hash values and parse their fields | It removes three arrays that were 12% of all allocation. Sending a response went from 3.7 to 3.2% of the Java time, and parsing did not change. |

## Not tried

Effects that cover a run of steps, caching a region's decision by its guards' results, frames without nested messages, followers that
keep values as slices of records, and the ahead-of-time cache. The search is 8 to 11% of the Java time, and receiving frames 5 to 11%.
The larger part is paid for each message and each fsync, in gRPC, TLS and the kernel. Only [fewer and larger batches](one-loop.md) lower that.
