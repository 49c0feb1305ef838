# Code that survives a fault

**Problem.** After a kill the servers' compilers jumped from 0.3 cores to between 2 and 3, and the successor fell further behind for seconds after it led.

The optimising compiler leaves out each branch that it has not seen taken. A log of `quarter` on six servers showed what a kill then costs in its first 2 s:

| Process | Optimised methods dropped | Traps at an untaken branch | Classes loaded |
|---|--:|--:|--:|
| The successor | 291 | 235 | 177 |
| Three other servers | 105 to 155 | 89 to 129 | 77 to 107 |
| `bench`, with the Java library | 28 | 29 | 7 |

They were the hottest methods, and lay everywhere: in Netty, protobuf, the JDK's collections, Raft and the engine. [Drills](takeover.md) had been extended three times to reach more of them, and servers on loopback do not drill.

## Options

Two clusters of three servers ran side by side on nine cores, under `quarter` at 90,000 to 110,000, so that both had the same noise. Each row is one such pair. A kill doubles the successor's load there. Times are in ms.

| Design | Beside | Longest wait | Servers' µs a put | Compiling in the 4 s after the kill, s |
|---|---|---|---|---|
| **No speculation:** `PerMethodTrapLimit=0` | The old flags | 1,614 against 2,900 | 25.2 against 23.7 | 2.3 against 4.0 |
| That, with lambdas mended (below) | The old flags | 1,229 against 1,606 | 31.9 against 30.4 | |
| No profile of branches (`-C1ProfileBranches -ProfileInterpreter`), so that only types are guessed | No speculation | 1,835 against 1,442 | 28.3 against 28.5 | 3.5 against 2.3 |
| One trap for each method (`PerMethodTrapLimit=1`) | No speculation | 1,622 against 1,319 | 31.2 against 31.2 | 3.8 against 1.8 |

On 32 cores at 600,000, where the compilers find idle cores, one pair of kills cost 983 against 1,073.
With all of 0.7.0's changes, kills there at 450,000 cost 819, 643 and 963, against 0.6.0's 692, 799 and 729. So **a gain is shown only where the successor has no core to spare.**

## Choice

Servers do not speculate. That needs no list of the paths that a fault takes, and so also covers a pause, a move and a change of the load. `bench` still does, since it drops little.

| What it costs, side by side | With | Without |
|---|--:|--:|
| Optimising, for the engine's benchmark, in s | 17.8 | 14.9 |
| A put to `quarter` on the engines' threads, in µs | 10.7 | 9.7 |
| Steps a second of `funnel`, on one server | 46,500 | 48,500 |
| The median of `handoff` at 300 a second | 1.40 | 1.34 |

Beside 0.6.0, that median was 1.37 against 1.36, and 1.46 against 1.47.

**The limit has two side effects.** The JVM's own exceptions would lose their stack traces, so `OmitStackTraceInFastThrow` is off. And the compiler gives up each intrinsic that may trap, among them the one that makes a lambda.
A lambda then took 43 ns for 10, which was 2.6% of a server's time. The limit does not apply to a method without a profile, so three compile commands keep `DirectMethodHandle.allocateInstance` from getting one.
A lambda then takes 9 ns again, and 35 more in code that is not yet optimised. `funnel` had lost 6.5% without them. If a JDK renames that method, the commands do nothing.

## What gained nothing, or was not built

| Idea | Result |
|---|---|
| `InlineSmallCode=1400`, since the code is now larger | A light put took 1.33 against 1.37, and with `MaxInlineLevel=7` 1.43 against 1.46. That is within the noise, and compiling takes longer. |
| Loading a failover's classes ahead | Not built. A successor now spends about 30 ms on loading and linking, in a few dozen places. |
| An ahead-of-time cache with profiles | Not built again. It [cannot serve an installation's first cluster](cold-start.md#choice), and a profile would hold only the faults that its training had met. |
| Compact object headers | They were on already. |

**Wrong guesses.** That guessing only types would keep most of the speed: in a cluster it was as dear as guessing nothing. And that the lambdas explained what the engine's benchmark lost, which was 22%: it lost nothing when only their intrinsic was turned off.

**Left.** On 80 machines, a server took its shard back 5 s after its restart with no drill, and puts waited 1,368. A copy drills only if it applies records during one look of 250 ms, and that one probably applied none. The cause was not confirmed.
