# A log that spans one snapshot

**Problem.** A new cluster that was offered 600,000 puts a second on 32 cores fell behind, and on some hosts never caught up. Its writes then took 2 to 5 ms, and it completed 440,000 to 600,000 with cores idle.
A calm cluster had written more, 1.4 GB/s, at 0.8 ms.

Such a disk [slows as the set of written blocks grows](reusing-files.md), and a new block takes twice as long as an old one. A log was released only at a snapshot, and only as far as the snapshot before. So it spanned two intervals:
270 MB for each of 27 copies, all of it new blocks at first. Yet a copy that was away could count on only one interval, as just after a snapshot.

## Options

| Option | Result |
|---|---|
| **Release the log continuously, one interval behind its end** | Below. A leader still keeps what a present follower has yet to be sent. |
| Smaller snapshots | While behind, a snapshot has 8 to 25 MB, against 3 to 7. One of 25 MB was 95% items in flight, none of them twice. So only fewer items in flight would shrink it. |
| [Rarer snapshots](attempts/fewer-snapshots-when-busy.patch), or more frequent ones | Not tried again. The first lengthens the log, and the second doubles a seventh of the bytes. |

`benchmarks/cost --rate 600000 --cold --duration 48s`, in turn, with a new seed each time:

| | Two intervals | One |
|---|---|---|
| The cluster's folder, GB | 7.8, 7.8, 7.7 | 5.4, 5.0, 4.8 |
| A write, ms | 1.3, 1.0, 1.0 | 1.5, 1.3, 0.8 |
| Caught up after, s | 46, 35, 32 | Over 48, 39, 27 |
| The machine's cores waited for their host, s | 30, 11, 2 | 43, 24, 1 |

**Only the space is shown to be gained.** That host's disk kept up with both, and the times follow what the host took. The run that did not catch up was the machine's first, on [memory that it had never used](cold-start.md).

**Cost.** A copy that returns finds one interval of log, where it found between one and two. It otherwise fetches a snapshot.
