# A cut item, logged once

**Problem.** A `clearance` item was logged by three shards, so nine disks wrote it, and it crossed between servers eight times. `hot-cut` stopped at 200,000 puts a second
with 5.9 KB to disk for each. Quaymark at 650,000 wrote 1.7 GB a second, and a write took 1.5 ms. On a worse host the disk gave out below 1.2 GB.

## Options

Only the last was built.

| Design | Writes; crossings | Why not |
|---|---|---|
| One log for each server, with an item's bytes shared between groups | 3; 2 to 8 | It gains only where a region's shards have their copies on the same three servers, so placement would have to change too. Seals, damage and setting a copy aside all go by folder. |
| A share refers to the coordinator's log for good | 3; 4 | A participant could not be restored, moved or recovered by itself. |
| Log the share at once with placeholders, and fill them in if no `done` comes | 3; 4 | Every reader of a ledger would have to know of placeholders: repeats, feeds, snapshots, moves and backups. |
| Defer the share and the `done`s too | 3; 4 | It would serve ports with several readers. But a leader could then tell a client of a `done` that no log has. |
| **Defer the share until the reader's `done`** | 3; 4 | Chosen: [the rules](../docs/internals/deferred-shares.md). |

[Runs of steps](runs-of-steps.md#5-fewer-bytes-and-fsyncs) rejected the second design, and went on to the first. What it missed is that the reference is needed for some
20 ms only, and that early votes already had it, with its recovery and its model. No new state can be seen in any log, snapshot or backup, and Raft and its storage are untouched.

## What each change gains

Three changes landed together. Bytes are those of records, for a put to `hot-cut`, from single runs of `benchmarks/cost` on four shared cores unless a row says otherwise.

| Change, added up | Figure | Before | After |
|---|---|---|---|
| Deferred shares | Bytes logged, in `benchmarks/engine` | 1,620, [measured earlier](runs-of-steps.md#figures) | 530 |
| An item that leaves a buffer in a later record is logged as a reference | Bytes logged | 722, at 40,000 | 620, at 55,000 |
| A round's run may use the places that later rounds count on | Steps in runs, near the peak on 32 cores | 51% | 100% |
| A round on credit may have an eighth of its buffer's places, in place of 64 | Steps in a round, in the same runs | 65 | 114 |

The last two came from a profile of the overloaded coordinator, in which committing single steps was a fifth of the engines' time. Once a buffer is overbooked, the places that rounds count on exceed the free ones.
The test for committing a run whole subtracted them, as it must for a near run, and so split every run just when the load was highest. The single steps then took those places anyway.

On 32 cores, with 3b32bd2f and the changes in turn. Quaymark had 20 s of warm-up and 12 s measured, and `hot-cut` 11 and 11. The host took under one core. No run had a violation.

| Workload | Build | Completed | p99, ms | Servers, µs a put | To disk, bytes | Sent, bytes |
|---|---|---|---|---|---|---|
| `hot-cut` at 250,000 | Before | 200,000; 203,000 | 3,752; 3,867 | 23.9; 23.7 | 5,886; 5,917 | 6,716; 6,740 |
| | After | All | 28; 28 | 15.1; 14.5 | 1,712; 1,711 | 4,182; 4,184 |
| `hot-cut` at 350,000 | After | All | 38 | 13.0 | 1,740 | 4,188 |
| Quaymark at 550,000 | Before | All | 120 | 27.9 | 2,558 | 3,458 |
| | After | All | 123 | 28.1 | 1,759 | 2,966 |
| Quaymark at 650,000 | Before | All | 171 | 25.4 | 2,648 | 3,516 |
| | After | All | 938; 107 | 23.9; 24.6 | 1,764; 1,746 | 2,998; 2,969 |

The floor on disk is 1,536. Quaymark's processor time hardly fell, since its servers spent the disk's time on twice as many fsyncs.

## Quaymark at 650,000 for 60 s

At 73ceca5a, on 32 cores, with 30 s of warm-up. No run had a violation.

| Run | p50; p99 | Held | Worst second's p99 | `gate`'s p99, north lanes | Servers; load; proxy, µs a put | To disk, bytes | Cores stolen |
|---|---|---|---|---|---|---|---|
| 1 | 29; 95 | No | 362 | 234 | 24.4; 10.8; 2.8 | 1,753 | 0.0 |
| 2 | 30; 82 | Yes | 307 | 155 | 24.0; 10.6; 2.7 | 1,745 | 0.0 |
| 3 | 32; 81 | Yes | 132 | 110 | 22.7; 10.0; 2.6 | 1,747 | 0.3 |

The first run met the limits on p99 and on delivery, so it probably missed the one on its worst client, which was not kept. Its slow seconds were all `gate`'s: `manifest`'s p99 was 59 and `clearance`'s 86.
They had no long collection, no slow disk and no line in a server's log. The cause was not found. A move of a `gate`'s part, a lapsed feed at `yard` and a chain of voided rounds have not been ruled out.

`handoff` at 300 a second had medians of 1.17, 1.20 and 1.26 ms, in turn with 1.35, 1.24 and 1.20 for 0.5.0.

### The roofline now

| For a put | Floor | Now | What is left |
|---|---|---|---|
| Disk, bytes | 1,536 | 1,750 | Snapshots, metadata and pages written again |
| Sent, bytes | 2,580 | 2,970 | 250 are a cut item's way to its two participants |
| Servers' µs | About 5 | 24, of which 7 in the kernel | Engines and copies 7.8, clients' threads 6.5, loops 5.7, disks 3.2. No method of ours has 2%. |

Processors are now the limit on one machine: 38 µs a put with the load and the proxy would fill 32 cores at 840,000. The disk would be at 1.5 GB a second there.

An earlier comparison of 0.5.0 with the code before these changes, at 450,000, showed nothing: the host took 1 to 17 cores, the disk gave out between 0.6 and 1.2 GB a second, and only one run of six completed the rate.

## What it costs

- A port whose shard fails over within 200 ms of a fast stream is in doubt until its coordinator answers. Under load it always was.
- That new leader fetches the unconfirmed items, up to 3 MiB and the rounds in flight.
- A port with several readers, and a fragment with several ports in one step, gain nothing.
- The coordinator's leader still sends each item four times: to two followers and two participants. Participants [now forward two of those](forwarded-cargo.md).

## What went wrong

The first version bounded deferred shares only at the coordinator, at 16 MiB. `MemoryTest` showed that they could then all join one record of 20 MiB.

## What was run

| Run | Result |
|---|---|
| `sim/seeds straight`, 4,500 seeds | None fails. 39,251 shares were deferred: 17,331 skipped, 21,238 logged late, and the rest lost with their leaders. |
| `mixed`, 1,500; `polled`, 1,000 | One `polled` seed fails, and does so without these changes too. 1,513 shares were deferred. |
| `engine`, 3,000; `straight`, 1,000; `polled`, 3,000; `calm`, 5,000; `mixed`, 1,000; `timed`, `keyed` and `folded`, 750 | One `straight` seed fails, with no cut in its connector. |
| `hot-cut` at 5,000 on three real servers, with four kills and a restart after each | No violation, and every put answered. New leaders fetched copies from the coordinator. |

Those two seeds showed older bugs: [a false refusal](bugs/held-put-is-judged-as-any-item.md), and [a take that waited for good](bugs/first-item-stays-on-disk.md).

## What was tried next

**A cheap path for single steps.** With one put in a turn, a `clearance` step costs its three engines 7 to 8 times an uncut one, and allocates 43.6 KB against 5.1.
A frame already carries all that two shards have to say in a turn, so there is little to gain by joining rounds. A third of the time goes to building and parsing nested messages, and no method of ours has 2%.

Writing the cargo by hand, and taking streams and maps off the paths of every round, gave these figures. Each is one run of `benchmarks/engine` on busy cores, where times differ by a fifth between repeats and allocation does not.

| Connector, puts in a turn | Turns, µs a put | Allocated in turns, bytes |
|---|---|---|
| `clearance`, 1 | 55.6 to 49.8 | 43,588 to 39,681 |
| `clearance`, 64 | 5.6 to 4.8 | 4,452 to 4,083 |
| `gate`, 1 | 39.9 to 31.5 | 23,053 to 20,747 |

Flat encodings of notices, offers and needs would take off about a further quarter. They were not built: they need a second codec beside the generated one for as long as level 2 is served.

**Halves that followers swap** were rejected by arithmetic. With feeds, a hot `manifest`'s leader and each of its followers already send an item twice. Swapping would make that once for the leader and 2.5 times for each follower,
and add a hop between the followers to every commit. It would help only the coordinator of a hot cut connector, from four times to three. Partitions divide that uplink with no such hop.

**Spare segments.** Under overload kept outcomes grow, and with them the snapshots and the log between two. All but 16 of its segments were then deleted and made anew each time, and overloaded runs showed the disk discarding
for up to a third of the time. A log now keeps as many as it has just filled. The gain was not measured by itself.

**Are 1,024 places too few across a cut?** Not in simulated time. `clearance` kept up with 20,000 puts a second at round trips of 20 to 120 ms, and with a shard that stood still for 300 ms in every 500. No round was aborted.
