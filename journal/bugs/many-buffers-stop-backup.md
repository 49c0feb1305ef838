# Many buffers stopped every backup

**Found by** an independent model tester of backups and recovery.

**How it showed.** With 1,200 small buffers on a shard, `backup` failed with "this request may have at most 65536 bytes".

**Cause.** A batch was bounded by bytes alone, and the command named all its chunks in one request. A buffer with initial or inherited items ends a chunk, so there were many tiny ones.

**Fix.** A batch has at most 512 chunks, and the command asks for no more at once, which also works with 0.4.0's servers.
`restore-begin` and `restore-finish` list every shard under the same limit, and may now have 2 MiB. Where chunks end was left alone, so that older folders still share theirs.

**Tests.** `ChunkStreamTest` and `faults/saved/many_buffers_stop_backup.py`.
