# A fork from before there were marks served its old items

**Found by** a model developer, by reading. An independent model checker said that it need only be detected.

**How it showed.** Three servers of 0.2.0 were put back from Tuesday to Monday, and went on. At the upgrade one had its Tuesday folder, with the files' own times.
The cluster was healthy, and its queue gave 1, 2, 3, 4, 5, 6 where 1, 2, 3, 7, 8, 9 had been acknowledged.

**Cause.** Both histories had used the same terms and indexes, and nothing else was compared.

**Fix.** A copy whose log has no mark adds checksums of entries to its answers in the gate (`Fingerprints`). Another checksum at the same term and index is a fork, which stops the shard until `recover` names a side.
Logs differ in length and in their snapshots, so one digest would not do. Each takes its last 256 entries, and ever fewer of the older ones, at indexes that are multiples of powers of two. A million entries give about 1,800 checksums.
They follow the last payload of the message, where 0.4.0 does not look. Nothing new is stored.

**What is left.** A fork goes unnoticed if it differs only in snapshots or in old entries that were not chosen, or if 0.4.0 has already run on it.
So does one whose sides have different terms, as 0.3.0's do: the earlier term's entries pass for an end that was never committed.

**Tests.** `ForksTest` and `faults/upgrades/unmarked_fork_stops_shard.py`.
