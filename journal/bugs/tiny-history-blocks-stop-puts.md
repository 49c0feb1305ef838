# Busy neighbours cut a history into tiny blocks, and its puts stopped

**Found** by a model that tested 0.6.0. On heaps of 256 MB, 1,024 partitions beside 30 busy queues made 44,000 files of 15 MiB in all. Then their put ports closed until a trim.

**Cause.** Each shortage of memory ended every open block. A block takes 480 bytes of heap while it stays, and blocks were never joined.

**Fix.** A leader joins four or more blocks of about one size, as far as they are due together (`Joiner`). That also mends what 0.6.0 has cut up. Under 4 KiB of steps stay in memory.

**Test.** `HistoryTimesTest`, `faults/isolation/tiny_history_blocks_stop_puts.py` and `faults/saved/joined_blocks_keep_history.py`.

**Cost.** A step of a tiny block is logged and written again, up to four times. Joining has a new format, so it waits for level 4.
