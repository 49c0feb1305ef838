# Chunks that were given up, awaited for ever, or never counted

An independent reading of the code for backlogs found these. Each lay between two mechanisms that were right alone.

| Script | What went wrong | Cause | Fix |
|---|---|---|---|
| `force_in_copy_loses_chunks` | A forced undeploy dropped no item, yet the repeat of kept take 173 of 300 got no answer. | It gave up the whole copy, and the old shard swept the only files of the kept outcomes. | Only the items' chunks are given up, unless the name is to be forgotten. Outcomes are fetched first. |
| `force_in_copy_loses_chunks --way outage` | The connector ran on, and gave 20,338 of its 30,000 items. | The copy was given up before the undeploy was recorded, and the command then timed out. | A rollout that has given up a copy goes on to stop the connector. |
| `lost_chunk_blocks_purge` | After a change or a move, a connector with a lost chunk refused `purge` for good. | The copy waited for a chunk that no server had. | It waits only for chunks that an old shard may have. |
| `backlog_is_dropped` | `--keep` and `--drop` for the same buffer, or for two fifos in a row, dropped it all. | Nothing compared the flags. | That is refused. |
| `max_bytes_holds_writers --delay` | `why` and `top` blamed memory for a `delay` that was at `--max-bytes`. | They asked only its output queue. | They ask all its queues. |
| `kept_takes_fill_disk` | A reader that never said `done` filled a disk. | Only buffers asked whether the disk had room. | A client's outcomes are sealed only within a buffer's allowance. Past that, the limit of memory holds it back. |

Outcomes that only refer to a buffer's chunks do not count against that allowance. Otherwise the reader who drains a full disk would be the one to wait.

A server whose copy had not opened its files used to say that it lacked a chunk. If both other servers did, the third could take the chunk for lost, and
so itself for caught up. Now only an open copy can say so. Two attempts to provoke that failed.
