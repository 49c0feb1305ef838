# Hollow copies

## The problem

A copy [counted only once it had every backlog](chunks-before-snapshots.md) of its shard, and fetched those at a fixed 128 MiB/s. When the other follower died during a rebuild of 3 GB, every connector of the shard stopped for 21 s. At 1 TB that is two hours.

Release 0.4.0 let such a copy acknowledge at once, and [lost items](bugs/snapshot-drops-second-copy.md). So the question was when that is safe. [The rules](../docs/internals/rebuilds.md) are in the manual.

## Options

Only the chosen ones were built. The proof by chunks came first, and [left a gap](#a-copy-that-returns-late).

| Option | Verdict |
|---|---|
| Only lift the pace | Kept, for every copy that a majority depends on. Alone it leaves a wait that grows with the backlog. |
| An empty copy installs the snapshot early | Chosen. It drops nothing, and is the one bad disk. It does nothing for a copy that has only been away. |
| So does any copy, if the leader knows that a majority has acknowledged all of its log | Not enough. The dead follower may have the newest items only as log, which it applies only under a leader. If the leader then loses its disk, the hollow copy has the longest log and cannot lead, so nobody applies them. |
| The same, and a copy commits what a hollow one's snapshot shows to be committed | Chosen later. It had been turned down for adding a second way to commit. |
| A copy asks who has saved each chunk, and fetches the scarce ones first | Built, and since removed. Files on a majority need no leader, and no count of the leader's. The proof must be gathered before the second failure. |
| Keep that proof from one draft to the next | Wrong. A chunk is named by its content, so one that was dropped can be sealed again, and be on that copy only as log. |
| Pause the connectors whose chunks it lacks | Their puts would wait for nothing. The leader withholds only its reads of those chunks. |

## Measured

`faults/progress/rebuild_large_backlog.py --second`: 3 GB, and 10,000 puts a second beside it. Three servers and the load shared four cores of a machine at a load average of 90 to 125, on which a plain failover took 0.6 to 0.9 s.

| Build | The neighbour's longest wait, in ms | The rebuild, in s |
|---|---|---|
| 0.5.0, on another day | 21,000 | 29 without the second failure |
| Hollow, at full speed | 1,996; 1,872 | 11; 12 |
| And the leader's whole window for its log | 2,210 | 12 |
| And the log before applying or fetching | 1,453 | 11 |

The copy was hollow 150 to 460 ms after the kill. The rest is the log since the snapshot, of up to 128 MiB.

**Wrong guess.** That the window of 2 MiB held that log back. It was the processor: the copy replayed the log as it came, and hashed chunks at full speed.

## A copy that returns late

A copy that was away while the other follower failed could ask nobody, so its shard waited for the whole fetch.

**Wrong guess.** That the leader could vouch from what its followers had acknowledged. A leader without a majority resigns after 400 ms, so the late copy meets a new term, in which the dead follower has acknowledged nothing.
What lasts through terms is one fact that every copy can keep: whether any commit rests on a hollow copy.

| Option | Verdict |
|---|---|
| The leader asks its followers for their chunks all the time | Rejected on paper. The lists are long, and the survivor may have been a follower. |
| Leaders mark their messages while commits rest on a hollow copy, and a hollow copy without a leader says how far the log has committed | Chosen. It replaces the proof by chunks. The second way to commit is one comparison of an entry within one history. |
| A hollow copy votes, and wins a term only to pass its log on and hand over | It would also end the last wait below. Not built, since the rule that such a copy has no say was to stay. |

The Raft simulator's copies now get a chunk only from a running copy that has it. Counting a hollow copy's acknowledgements as whole fails one seed in 5,000.
None of 5,000 needed the message that says what has committed, so `ChunksTest` builds that case, and fails without it.

With `rebuild_large_backlog.py --late --size 1500 --rate 3000`, on four cores of a machine at a load average of 40, the neighbour waited 2,166 and 2,158 ms. In the second run the sleeper woke after 0.2 s, was hollow 1.0 s later, and had the log after 0.8 s more.

## What is left

- A hollow copy never votes, though a vote for a whole copy would be safe. If the leader dies while it fills, the third copy waits for that (`ChunksTest`, expected to fail). Two of three make a leader, so no rule ends that wait without the hollow copy's vote, and it is required to have none. The vote would also do only if the third had caught up first.
- A leader that has restarted, and committed nothing since, cannot vouch. A copy with a log then fetches the whole backlog first.
- Items that the leader had read ahead still leave. Their chunks are on the dead copy too, unless that lagged.
- A hollow copy that restarts goes back to its snapshot, which may list chunks that all others have deleted. A leader's log then drops those. If its own log is the longest, there is no leader, and it asks for `recover`, which loses nothing.
- A founder that never got a record counts as an empty disk.
