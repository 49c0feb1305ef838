# A lost chunk stopped its whole shard

**Found by** an independent model tester of the operator's tools, in the fix of [another bug](snapshot-drops-second-copy.md). No release had it.

**How it showed.** One copy was behind, a second was emptied, and the third restarted with a damaged chunk. The shard never served, and `recover` saw no need.

**Cause.** A cycle. The followers would give the chunk up only on the word of the leader. That gave none until it had replayed its log, which takes a commit, and so a follower.

**Fix.** A copy answers at once for the chunks that its snapshot or its state lists, since the rest of its log will not write those.

Reading showed a second way to the same stop: the leader serves, its file is damaged, and the third server is gone for good. `recover` saw a leader and did nothing. Now `status` names the file, and `recover` gives up the silent copy.

**Tests.** `BacklogCopyTest`, `DataLossTest.lostChunksDoNotKeepARestartedLeaderFromItsMajority` and `faults/saved/lost_chunk_wedges_catch_up.py`.
