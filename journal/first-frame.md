# A new leader's first frame settles its predecessor's rounds

The manual has [the rules](../docs/internals/takeovers.md). [An earlier page](takeover.md) has the stages at light load.

**Problem.** Near the peak, a kill made cut connectors wait 1.8 to 2.8 s. The goal is 700 ms at 450,000 puts a second, and 1,200 at 600,000.

## The timeline

A [probe](attempts/probe-of-a-takeover.patch) logs each stage. These are single runs on nine shared cores, in ms since the kill.
The second column also has the [compiler's new flags](../bin/jvm-flags.sh) and the mended reading of peers' sockets.

```sh
benchmarks/cost --up='--servers 3 --rtt a-b=4ms,a-c=10ms,b-c=12ms' --workload examples/quaymark/quarter.yaml --rate 120000 --warmup 24s --duration 7s --kill 3
```

| Stage | Before | After |
|---|--:|--:|
| The sockets close | 62 | 55 |
| The engine starts | 158, 169 | 128 |
| Clients' streams are open | 206 to 245 | 170 to 205 |
| A `gate` or `clearance` plans its first step | 416 to 431 | 284 |
| The longest wait of an uncut connector | 498 | 381 |
| **The longest wait** | **807, 876** | **461, 467** |

The successor's engine was busy throughout, in turns of 20 to 100 ms, and frames waited up to 120 ms for it. So each crossing cost a turn or more, where the link needs 2 to 6 ms.
An uncut connector passes that thread twice. A cut one needed 8 to 11 crossings and up to four commits.

## What each change gains

These are in simulated time, with crossings of 20 ms, commits of 5 and an outage of 120. A broadcast carries 20,000 puts a second through a `fifo<1024>`.
Each cell is the time from the engine's start until the outage's first puts are answered, and then until the stream has caught up.

| The new leader has | Before | With the greeting | And credit for waiting takes |
|---|--:|--:|--:|
| A broadcast's coordinator | 212; 291 | 132; 211 | 92; 91 |
| One of its readers | 157; 236 | 117; 196 | 117; 116 |
| A merger's writers | 222; 356 | 137; 271 | 137; 271 |

| Change | Cause | Saves |
|---|---|---|
| The first frame has messages, and begins the session | A link's handshake came before anything was said. | Two crossings |
| A coordinator decides all earlier rounds unasked | Participants asked, and the answer waited for a commit. | Two crossings and a commit |
| Copies are asked for together with the questions | They were asked for only once the log's rounds were resolved. | Two crossings and a commit |
| Ballots end at once if nothing is missing | The writers asked to close them, were told of the new term, and only then recalled them. | Four crossings and a commit |
| A request for copies is answered once | It was repeated at each new path and every 100 ms. One trace has three before the first answer. | Up to 16 MiB each time |
| A buffer's credit counts its reader's waiting takes | It counted only places that had come free lately, and after an outage none had. | Two to six crossings |
| The new part of a batch of repeats is admitted at once | One settled take at its head sent thousands down the path for single requests. | 51 of the engine's 259 samples in its first half second, and 6 of 176 went to all requests afterwards |

On 32 cores at 450,000, in turn, the longest wait was 582 and 1,130 ms with these changes, and 786 and 2,146 without. The host took 21, 51, 7 and 116 core-seconds from those four runs.
Both builds had frames that pass an inbox's backlog, and an early form of flow control. The two runs at 600,000 were seconds behind before their kills.

## Why it is safe

- **The greeting** is outside the session's numbering, and has only messages that may come twice or never. To the neighbour it is a session that begins with a second greeting, as after a part's install.
- **The unasked decisions** are those that a question would have got. Only the leader that opened a round can commit it, and a term begins with a commit, so the log then has the last word on all earlier terms.
  A commit that is no longer listed was acknowledged, so that participant's log is not in doubt. The list and the aborts are one message.
- **Early copies** stay complete, since the answer fences the earlier leaders' votes and the participant prepares nothing for that coordinator until it has applied them. `spec/pledges.pml` has the new order.

**Wrong guesses.** That a new leader should plan before all its neighbours have spoken. Every step of a broadcast needs them all, and a merger's would pass older puts. It was the speaking that was slow.
And that a quicker link changes nothing further down. A root was now back in the same turn in which it was missed, so no path changed, and far participants waited 100 ms to ask. `CorridorTest` found that, and a path now names its root's term.

## What was dropped

All ran as above, but at 170,000, and some runs had two of them. Six runs on 32 cores that should have judged them were spoilt by the host.

| Design | Longest wait | Why not |
|---|---|---|
| [A part's slice grows while it stays behind](attempts/slice-grows-while-behind.patch) | 655, 696, 618, 692, against 664, 864, 782, 643 | No gain was shown, though few of those runs had the starvation that it is for. Shares get coarser, which `FiringTest` refuses. |
| [Plain takes weigh 8 bytes in an inbox, not 64](attempts/plain-takes-weigh-less.patch) | 578, 631, against 664, 655, 696 | The inbox held 3 to 8 MB in place of 16, but a `gate` still lacked its takes for 20 to 120 ms. On 32 cores it came with turns of over 100 ms. |
| A second thread for clients, on three cores | 782, 643, against 578, 631 | Answers waited at most 35 ms for the one. |
| Copying a store's outcomes by whole pages | Not built | The copy is 2 to 5 ms of a build that takes 20 to 100. |

## On 80 machines

Quaymark at 400,000, at b4c1308e2, with one kill for each cell. The goal is 400 ms.

| The hottest leader of | `manifest` | `clearance` | `gate` |
|---|--:|--:|--:|
| Longest wait | 257 | 256; **522** | **971** |
| [With 0.6.0](takeover.md#on-80-machines) | 303 | 651 | 381 |

`gate`'s successor led 130 ms after the old leader was last heard, and its waits then stayed between 650 and 971 for four seconds. So it completed no more than arrived. No profile was taken.
A restarted server that took the hottest `clearance` back cost 1,368 ms. It had skipped its drill, which the other two that returned ran for 17 s.

## What stands in the way

- **Dear steps finish last.** In the four runs on 32 cores at 450,000, the longest wait that the probe saw was a `gate`'s. Some had puts and takes, and planned 14 to 280 steps in 100 ms for half a second, where 2,000 arrive.
  Parts that are behind get equal slices, and one of its steps costs about 20 µs on a successor.
- **150 ms pass before the engine starts.** The kernel takes 35 to 75 to close the sockets, the election and first commit about 50, and building the parts 20 to 75.
- **About 55 ms go to linking lambdas** in 35 places that only a failover reaches, on servers that have not drilled. The first search for a witness holds the loop for 15 of them, and no drill covers it.
- Planned handovers take the same path and should gain as much. `rolling_upgrade` and `failover_many_clients` were not run again.
