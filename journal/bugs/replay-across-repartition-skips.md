# A replay after a change of partitions skipped records

**Found by** an independent model tester (`faults/saved/replay_across_repartition_skips.py`).

**How it showed.** The manual's exactly-once writer stopped halfway, and the connector went from two partitions to three. Its replay then skipped some records and repeated others.

**Cause.** The writer keeps nothing, and takes each partition's `nextSeq` for a count of its records. Under another count or key, those are other records.

**Fix.** A new division marks the names that have numbers. A named writer's opening asks all of the connector's ports, and the libraries refuse `nextSeq` to a name that is marked, or has numbers at a port that is gone.

| Weighed | Why not |
|---|---|
| Refuse the deploy while a named writer has numbers | Nothing tells a replay that has finished from one that has not, so every writer would have to be erased first. |
| Let each partition judge by itself | A new partition knows nothing of the name, and the only one that does may be gone. |
| Copy the names to every new partition | A port may have millions, on disk. |
| Refuse the opening | A writer that only appends is safe, and must be able to resume. |

**Cost.** Only connectors whose division has changed pay: one more request to each partition for each named writer that opens.

**Test.** That script, in four ways.
