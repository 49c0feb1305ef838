# Several hoarders stopped a connector that needed little

**Found by** a model that read this journal's admissions. `hoarders_stop_small_connector` then showed it: on 256 MB heaps, three connectors put 25 MB into variables,
and a fourth could not set a variable, open a group or hand out a job.

**Cause.** One hoarder leaves an eighth of a pool free, but a few together leave nothing. Cells cannot go to disk, so the pool stayed full. It was then closed even to holders that had nothing.

**Fix.** Each holder may always have a little: a cell 256 bytes even if it is empty, a table 4 KiB, and a port one client. Their number is bounded, since
each was charged more than that for its definition when it was deployed.

**Still open.** A neighbour's cell cannot grow past 256 bytes until a hoarder shrinks (`--bytes 1000000`), and its `join` holds only a few groups.
Ending that needs cells on disk. Reserving 2 MiB for each cell would refuse connectors that run today. Leaving cells to `Spill` would let the copies take nearly the whole heap.
A reserve for connectors that hold little only moves the bug: the script's last hoarders hold nothing either, and enough of them would use it up.

**Tried, and undone: cells on disk** ([the patch](../attempts/cells-on-disk.patch)). When a connector was kept out, the leader moved the largest holder's cells to its scratch files. They then counted only against their own connector.
`--bytes 1000000` passed. But the full pool was also all that bounded the cells' share of the disk. Snapshots hold every cell, and a scratch file is freed only with its last value.
Ten connectors filled their variables with 1 MB each, and rewrote them at random, on one server with a disk of 1,000 MiB:

| Build | Cells filled | Of 1,500 puts |
|---|---|---|
| Without the patch, one run | 69 | All completed. |
| With it, two runs | 240 | The disk was full after 380 and 386, and the shard stopped. |

With room, 210 MB of cells took about 950 MiB of scratch files on each of three servers. Cells would have to be chunks, which snapshots only list and the disk's limits count. That is a new format, and was not built.

**Test.** `MemoryTest.cellsThatFillAShardLeaveEveryOtherHolderALittle`, and the script.
