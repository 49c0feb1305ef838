# The log store

**Problem.** SOFAJRaft's own log needs RocksDB, and its vote file costs a rename and two fsyncs. We need hundreds of MB
a second, a small process, and a copy that survives a torn, damaged or full disk.

**Choice.** Segment files of 16 MiB with a CRC32C on each entry and one fdatasync for each batch (df206b7).

- **Files are reused in place.** Order is in each file's head, not its name, so reuse needs no rename. A random salt
  keeps old entries from passing for new ones. Write plus fdatasync on ext4, 1,000 times each, median / p99 in ms:

  | | 4 KB | 100 KB |
  |---|---|---|
  | Appending | 0.73 / 2.96 | 1.13 / 7.85 |
  | Overwriting | 0.40 / 2.55 | 0.74 / 4.74 |

  Filling new files with zeros would give the same gain during the first two snapshots' worth of log. It was left out,
  because it writes everything twice and every idle group would pay in disk space.
- **Damage is an old disk.** The log is cut at the first entry that does not read back, and the restart gate makes that
  safe. The first entry of each batch is marked, which tells a torn tail from damage. Only a group of one needs the
  difference: it has nowhere to catch up from, so it waits for an operator.
- **Any disk error ends the run**, and `Keeper` starts another through the gate. On a 48 MB tmpfs filled under a leader
  and then under a follower, the other two went on, and the copy had caught up 0.4 and 0.6 s after space was freed.
- **Fsyncs are not shared between groups.** Not tried: the design has few groups on a server, each with large batches.
- **Snapshots** follow 128 MiB of log, or four times the last snapshot's size, a little earlier at random.

## Throughput

`Benchmark load`, three processes and one disk, on a 32-core machine with a load average of 54 to 68, at 8006688.

| 1,000 records a second of | MB/s | p50 / p99 ms |
|---|---|---|
| 4 KB | 4 | 2.8 / 13.4 |
| 100 KB | 102 | 2.5 / 12.9 |
| 300 KB | 307 | 2.8 / 20.6 |
| 1 MB | 416, the limit | overloaded |

With 12 ms round trips through the test's proxy, 4 KB records took 15.3 / 24.5 ms.

A record costs about 0.6 ms of CPU on the leader and 0.33 ms on a follower at 1,000 a second. The thread that fsyncs is
the busiest (0.2 ms), and most of the rest is waking threads. Fewer, larger records are the way to save CPU.

## A wrong guess

Raising the snapshot chunk to 4 MiB was meant to be faster. The library grows its read buffer 1 KB at a time, copying
it each time, so a 32 MiB snapshot took 16.4 s to fetch. With the buffer as large as the chunk it takes 0.54 s.
