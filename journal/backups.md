# Backups and restores

The manual has [today's rules](../docs/internals/backups.md). This page has the reasons.

## The problem

Up to 0.3.0, a backup was a copy of each server's folder. Copies from different moments do not fit together: a buffer's halves, a step's fragments and a
service that relays between connectors all tie shards to each other. Putting folders back also made servers guess which history was the right one, and
most known losses came from those guesses. A backup had to be of one instant, without a stop, and a restore had to leave nothing to guess.

## The cut

| Option | Result |
|---|---|
| Capture each shard when the order reaches it | In the simulator, with up to 120 ms between captures, 23 of 35 seeds broke a promise. `BackupTest` keeps this as its control. |
| Markers on frames between shards | Not built. It needs no pause, but misses a client that takes at one shard and puts at another. |
| **Hold every group's commit index until all are held** | 0 of 1,000 seeds, in each of which the cluster is replaced by its backups under faults, moves and changes. |

Nothing leaves a shard on the strength of a record that has not committed, so the held states equal a power cut, which everything already survives. The hold is one
condition in `Leader.advance`. Leaders are found, and their connections opened, before any is held.

With nine servers, their proxy, the load and the command all on four cores, `benchmarks/backup 500 3` had all ten groups held after 28 to 61 ms. The longest puts took 244 to 326 ms
during backups, and 122 to 224 ms between them. At 2,000 puts a second those cores were overloaded: 518 to 733 ms, against 311 to 406.

The state is captured at the leader, at the release, so that a failed attempt copies nothing. `Store.copy` visits each item on the shard's thread. Beside a queue of a
million items, a bystander's longest put rose from 24 ms to 160 and 359 ms in two backups, with three servers on four cores. Each ordinary snapshot costs the same. Capturing at a follower would
avoid it, but needs another message within the hold. It was not built, since backlogs on disk will bound what is copied.

## Sending only what is new

Snapshots were cut into records at each MiB, so taking one item moved every boundary. A rolling hash over the stream would still have found a length prefix moved in each MiB.
Now a record ends at items that are chosen by a hash of their number, and each record is a chunk. After 333 takes and 1 MB of puts at a queue of 61 MB, a backup sent 1.3 MB. With
no change, it sent 1 KiB of 105 MiB. A server still encodes and hashes its whole state each time. Files that are named by their hash can be listed in a manifest without that.

A capture is streamed, a batch ahead of its reader. A spool file would have been simpler, but fails on a full disk, which is when a backup is wanted.
Pieces travel as ordinary admin calls, and so get TLS, tokens and failover for nothing. That costs base64 and a connection for each call: 105 MiB took 10 s each way, with all processes on four cores.

## The restore

| Option | Result |
|---|---|
| Deploy anew, and hand over stocks as a change does | Needs drained parts. A cut has rounds in doubt. |
| Replay the state as ordinary records | Values are shared only within a record, so a broadcast would take its memory once for each buffer. |
| Put snapshot files on each copy | Needs its own handling of every failover, and writes folders behind Raft's back. |
| **Log the snapshot's pieces, and swap the state at the last** | Chosen. A copy takes no snapshot in between. A million small items and 100 MB of large ones went into one server with a heap of 200 MB. |

A restore is not quite a power cut. These would have gone wrong:

| Trap | Rule |
|---|---|
| Rounds are named by terms, and a new log counts from 1. In the simulator, rounds then stayed in doubt, or ended in two ways. | An engine's term is its log's plus a stored `SkipTerms`. |
| The old cluster gave out step ids after the backup. | A restore skips 1/256 of the unused numbers, which never runs out. |
| Loaded shards run at once, and talk to each other. A second attempt would meet the first one's shards, which have moved on. | All are emptied before any is loaded. |
| The target may be the old cluster itself, after undeploys. Its id would let old sessions in. | Sessions see the cluster's id together with the latest restore's. |
| A saved take of a dead session would get the first new items. | Saved requests are withdrawn. |

Refusing deploys after an interrupted restore was chosen over letting a deploy cancel it. A service that deploys as it starts would otherwise run on empty buffers.

## A tail that is sealed between two backups

`backup_survives_its_server` sent 1.3 MB in most runs and 3.9 MB in some. The failover in that script was blamed at first. But a backlog's tail is saved as records, and is sent again as a chunk once it is sealed.
At 60 MB, chunks had grown to 3 MiB, and the script's last 1 MB could complete one. That fits the figure, though it was not caught again. Chunks now grow to a 64th of the backlog instead of a 16th, which costs a large backlog 90 more chunks, or 35 KB of heap.
A backup still sends up to one chunk again for each backlog. Rebuilding it from the folder's older records would avoid that, but the command would have to decode snapshots.

## The commands in detail

- A backup needs a leader for each shard. Commits pause for about a round trip. Only what the folder lacks is sent, and nothing in it is deleted, so begin a new one now and then. It holds all items unencrypted.
- If placement rules name a site that the new cluster lacks, add `--site OLD=NEW`. A backup that is too large for the heaps, or has a file damaged or missing, is refused before anything changes. To give up the newest backup, delete its file in `finished` as well as its manifest.
- An interrupted restore serves nothing and allows no deploy, until it is run again or given up with `restore --abandon`.
- Items, cells, dead letters, outcomes and `done` marks return, in place of any that undeployed connectors had left. Waiting requests and holds by `move --to` do not. Old sessions and generations get an error: writers resume and go on from `nextSeq`, and readers get again what they took after the backup.
