# A new cluster's first seconds

**Problem.** A new cluster should hold half its rate within 10 s of its first put. Connectors instead fell 10 s behind, and the compiler was blamed.

**It was mostly page faults.** In the first 16 s, three servers spent 1.7 to 2.1 cores in the kernel, against 0.8 later. Their virtual machine hands free memory back to its host,
and backing a GiB again took up to 7 s. The thread that allocates waits for that, and the young generation had just been made five times as large.

## Options

`quarter` at 30,000 a second. Three servers, each told of two cores, shared six cores of a busy machine with the load. One run each, with 10 s of warm-up.
Times are in ms. Compiling is that of the optimising compiler, in processor seconds for all three, from 1 to 21 s after the first put. All rows but the first and third touched the heaps at start.

| Change | Worst p99 of a second | p99 after the warm-up | Compiling | Kept |
|---|--:|--:|--:|---|
| None | 14,221 | 9,503 | 22 | |
| `-XX:+AlwaysPreTouch`, twice | 893; 1,196 | 173; 109 | 24; 22 | No: `up` took 14 s, not 5 |
| A thread touches the young generation, from the deploys on | 3,506 | 393 | 22 | Yes |
| Only the quick compiler | 301 | 167 | 0 | No: a put costs a quarter more for good |
| No speculation (`PerMethodTrapLimit=0`) | 2,130 | 227 | 27 | No |
| Less profiling while the compiler is behind (`Tier3DelayOn=1`) | 1,655 | 140 | 23 | No: within noise |
| Optimising after a fifth of the calls | 1,204 | 93 | 25 | Yes, for [light load](#light-load) |
| An ahead-of-time cache with profiles, trained on this very workload | 230 | 104 | 22, of which 16 in the first 8 s | No |
| That with `AOTCompileEagerly` | 261 | 92 | 19 | No |
| Five drills while idle, twice | 371; 180 | 144; 89 | 14; 12 | Yes |
| Drills with a third site, a fold and a sequencer ([patch](attempts/fuller-drill.patch)) | 317 | 120 | 14 | No |

**Wrong guesses.** Deoptimisation is not the cost: 3,707 compilations were of 3,219 methods. A fuller drill saved nothing. What is compiled after the drills is 1,150 methods in
hundreds of classes, among them the log, Raft and the peers' connections. A drill of TLS was not tried.

## Choice

The cache must be trained before the server starts, for half a minute, by the same JDK on the same jars. So the first cluster of an installation, which on most machines is the only one, would go without. Drills gain as much, and were there already.

| Process | Touches its young generation | Drills |
|---|---|---|
| A server that is open to other machines | At once | Until the compiler is quiet, real load comes, or 30 s have passed |
| A server on loopback, as under `up` | At 32 streams, or once it allocates 128 MB in 5 s | Only before a handover |
| `bench` | From a rate of 20,000, or by that allocation | |

The first rule was 48 MB in 5 s. One deploy passed that by loading the expression compiler, and gave an idle server 1.7 GB.

`benchmarks/cold` measures it. On a quiet 32-core machine, Quaymark held 225,000 with a p99 of 70, and 120 in its worst second. With earlier optimising those were 57 and 82. That machine's memory had been written once before.

**Left.** As the first run of a machine that had just booted, its p99 was 5,439, and the host took nine cores throughout. There the logs' page cache is fresh too.
Two-core servers on loopback do not drill.

## Light load

At 300 puts a second, `handoff`'s median had risen by a tenth or more. Profiles of both releases showed no new cost on a put's path, and a quarter of the time in the compiler. The cause of the rise was not found.

| Median after 10 s, in turn on the quiet machine | ms |
|---|---|
| 0.3.0 | 1.62, 1.62 |
| Before | 1.77 |
| Optimising after a fifth of the calls, in servers and load alike | 1.42, 1.41 |

The thresholds now rise three times as fast while the compiler has a queue, and a cold start under load was no worse. A server's start and first deploy cost 6.4 s of processor time, against 5.3.
Lowering them only for our own, Netty's, gRPC's and protobuf's code gained and cost the same.

## The whole rate from the first second

Quaymark at 600,000 on 32 cores should have caught up within 60 s, and the aim was 20. In turn with 0.6.0 it took 30, 26 and 27 s, against 30, 51 and 17. **The aim was missed.**
[Earlier runs](shorter-logs.md), before [flow control](../docs/internals/flow-control.md), took 27 to 46 s, and over 48 in a machine's first.

| In the best of those | |
|---|---|
| Thousands of puts in the first seconds | 41, 224, 397, 467, 507, 542, 618 |
| So the backlog | 1.4 million |
| Thousands a second while catching up | 600 to 730, with 5 cores idle |
| Servers' µs a put over the 48 s | 30, against 24 when warm |

**Moves drilled beside the real load.** A server counted as cold until it had written 1,000 records, and one that is behind writes few and large ones. Each move to it then took 4 to 12 s.
A server that has written 8 MiB as a leader now begins no drill, and ends the one under way. That was not timed by itself.

Two sets of flags were each run once beside the usual ones, on three servers and nine shared cores, and neither was kept.

| Flags | Result |
|---|---|
| Simpler loops (no unswitching, peeling, vectors or removal of range checks), and no profile of casts | 8% less compiling in the first 25 s, but a put cost 38.5 µs against 36.1 |
| Those, and less profiling while the compiler is behind | Both caught up after 36 s. The longest wait was 18 s against 25. |

What stands in the way is the compilers' work, about 10 s of a core for each server, and a margin of a fifth over the rate. Drills would do that work before the load, but a local cluster does not know that load is coming until its streams open, 2 s ahead.
