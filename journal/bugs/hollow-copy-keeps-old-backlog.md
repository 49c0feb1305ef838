# A copy that is still fetching never frees chunks that were taken

A model that tested 0.6.0 found it. A server was away while one backlog was taken and another put. It returned, and became hollow when a second died. Both backlogs did not fit its disk, so takes and puts hung.

Only a snapshot sweeps chunks, and a hollow copy takes none. It now sweeps as it gives up its old state, which the rules for [hollow copies](../hollow-copies.md) show that it may.

Chunks that are taken *while* it is hollow, and its log, still stay until it has filled. `ChunksTest` and `hollow_copy_keeps_old_backlog` show the fix.
