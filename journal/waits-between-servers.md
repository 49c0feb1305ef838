# Where votes and commits wait

**Problem.** After a kill, votes took 100 to 700 ms in place of 20, and messages between fragments up to 380 ms in transit and 225 in an inbox. The guess was that negotiation queues behind bulk items, and needs a lane of its own on each link.

**Method.** A [probe](attempts/probe-of-waits.patch), at 01c378d1, keeps a histogram for each wait of a message, a record and a turn. Its switches can alternate every few seconds within a run.
All runs have three sites (4, 10 and 12 ms) on one machine, and none had a violation. Small runs are a quarter of Quaymark on nine cores of a busy machine, and each is one run. Cells are the mean and the p99, in ms.

## The sockets

Six servers were offered 280,000, and one was killed. Both runs have the same seed.

| Wait | Before: calm | The 2 s after the kill | With the fix: calm | After the kill |
|---|--:|--:|--:|--:|
| A frame in the sender's outbox | 1.6; 19 | 1.6; 13 | 1.5; 32 | 3.1; 63 |
| **Its way, beyond the delay** | 12; 126 | 31; 357 | 3.8; 22 | 6.7; 38 |
| The same for a record | 16; 179 | 58; 715 | 4.0; 27 | 6.3; 32 |
| The same for Raft's reply | 7.3; 63 | 22; 425 | 3.7; 22 | 6.5; 32 |
| A frame in the inbox | 1.6; 19 | 12; 300 | 1.4; 9 | 5.5; 63 |
| A turn | 1.1; 11 | 1.8; 16 | 0.8; 7 | 2.3; 32 |
| A write and its fsync | 2.0; 11 | 2.0; 9 | 1.5; 8 | 1.9; 11 |
| A commit | 28; 89 | 98; 715 | 19; 53 | 34; 150 |
| A vote for `clearance` | 40; 150 | 83; 505 | 24; 75 | 38; 150 |
| The longest put | 12 s behind | 9,437 in all | Caught up | 1,704 in all |

Even Raft's small replies were late, so the queue was below all of ours. **Wrong guess:** the proxy, which has one thread on nine cores. It passed bytes on only 1 ms late.
`ss` then showed megabytes unread at the *servers*, which [read each socket once in a cycle](bugs/one-read-in-a-cycle.md). A lane for votes would have hidden that from votes alone.
The machine was busier in the second run, so its gaps were longer. That favours it a little. The proxy had the same mistake and was mended with it, and the two were not measured apart. Most of the unread bytes were at the servers.

The sender had a like limit, and now writes until its socket is full. Switched within a run at 260,000, the mean put took 39.8 ms against 43.5, and the p99 89 against 106. The disk was also slower in the turns without it, so this is no proof.

## The inbox

With that mended, nine servers on 32 cores were offered 600,000. These are three runs, each over the first second after a kill. The host was busy in the first two.

| Wait | Calm | After the kill | | |
|---|--:|--:|--:|--:|
| A frame's way, beyond the delay | 1.6; 8 | 2.0; 19 | 2.6; 16 | 1.8; 11 |
| **A frame in the inbox** | 1.3; 9 | 6.8; 212 | 13; 179 | 5.5; 150 |
| A request in the inbox | 1.6; 9 | 4.8; 63 | 4.8; 45 | 2.7; 27 |
| A turn | 1.2; 8 | 1.9; 27 | 2.2; 22 | 1.4; 16 |
| Raft's part of a commit | 11; 22 | 13; 53 | 15; 53 | 14; 32 |
| A vote for `clearance` | 17; 45 | 22; 300 | 32; 300 | 26; 212 |

Frames waited longer than requests. In a backlog they were one source among the shard's dozens of connectors, though they carry the items of all cut ones. They now pass the backlog, with 2 MiB a turn of their own.
Three servers were offered 220,000, with each rule in turn. Frames and votes are those of the 2 s after a kill.

| Seed | A frame in the inbox: an equal share | Frames first | A vote: an equal share | Frames first | The longest put: an equal share | Frames first |
|---|--:|--:|--:|--:|--:|--:|
| 21 | 39; 253 | 2.9; 27 | 110; 425 | 35; 150 | 1,737 and growing | 836 |
| 22 | 4.9; 63 | 3.1; 32 | 37; 212 | 34; 126 | 811 | 737 |
| 23 | 16; 212 | 3.3; 27 | 56; 212 | 34; 106 | 1,245 | 979 |

It gains nothing where no backlog forms: six servers that caught up after a stop had 2.7 ms against 2.8. It was not measured alone on 32 cores.

## Two shards on two cores

A strand left the loop only when it used 30% of a core. After a takeover two engines mostly stayed under that, and filled the loop beside an idle core.
Three servers had two cores each and TLS, at 90,000. One was killed, and the rule then changed every 3 s for 48 s.

| A strand that uses 10% leaves | A put | A commit | A vote |
|---|--:|--:|--:|
| Never | 66; 150 | 28; 63 | 21; 53 |
| Always | 43; 89 | 19; 38 | 13; 32 |
| While the loop uses 45% of a core | 44; 179 | 20; 75 | 13; 45 |
| **While it uses 60%** | 40; 89 | 18; 38 | 13; 32 |

The last was chosen, since it leaves a calm server as it was. A wake-up is [far dearer on small machines](one-loop.md), where the mean loop uses 30 to 45%. With more cores, busy engines had their own threads already.

## What was not kept

| Design | Result |
|---|---|
| [Hear frames while the log has no room](attempts/frames-heard-with-a-full-log.patch), and vote and tell decisions | A frame waited 2.6; 27 against 3.1; 27, since a full log is now rare. It also lets an inbox grow by a request for each connector while a disk stalls. |
| Short time slices for the loop and the disk's threads, and long ones for compilers (`sched_setattr`; in the probe) | The wait for a disk thread fell from 0.9 to 0.4 ms, and a put's only from 39.8 to 38.7. On 32 cores at 650,000 a put took 36 against 32. |
| Read the sockets after 0.3 ms of strands, in place of 4 | A commit took 9.3 against 9.4, and a vote 13.3 in both. This and the next ran on two cores each, beside processes that took the tunnels' share in short bursts. |
| No gap between frames under pressure | Votes took 11.2 against 13.3, for 45% more frames. On small machines [that trade loses](pressure.md). |
| A channel or connection for votes | Not built. Raft's replies, which have a channel of their own, are now hardly quicker than frames. A vote must also follow the offers that were sent before it. |
| Less unsent data in the sender's socket (`TCP_NOTSENT_LOWAT`) | Not built. It would limit a link by the sender's cycle, and nothing was found waiting there. |
| A shorter least timeout for TCP | Not built. Twenty of the 80 machines had 5 timeouts among them in a sample. |

## What stands in the way on 80 machines

No change here was measured alone on those machines. These figures are from runs that had the fix of the reads.

| Limit | Measurement |
|---|---|
| The tunnels, and no longer our sockets | At 800,000, one look at each of 20 servers found the busiest links to peers with nothing unread or unsent. TCP's round trip was 2 to 12 ms over its least. |
| Packets | A fit over each machine's samples gives 61 µs for a packet with data, and 15 for a bare acknowledgement. Under `keyed` at 1,200,000 a server has 4,400 of the first a second, which is 0.27 of a core. Frames are a fifth of them, at about one for each prepare and each vote. |
| A loop that is preempted | It ran for 0.46 of the time, and waited for a core for 0.27. A commit passes a loop five times. |
| The hops of a cut step | With quick machines, each wait above is 0.1 to 1 ms. What is left is the writer's batch, the record's gap, the votes' round trip and the commit. [Other gaps](where-the-time-goes.md#what-was-tried) gained nothing, and the last two [cannot overlap](hops-of-a-cut-put.md#what-stands-in-the-way) without another way of committing. |
