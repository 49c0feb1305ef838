# A flood at a `lossy` stalled its neighbours' steps across shards

**How it showed.** 120 streams each sent 65,536 takes with a timeout of 0 to a cut `lossy`. Another connector's step across that shard took 5.6 s, which was the whole flood.

**Cause.** Frames mix connectors, and [each followed all such requests](lossy-passes-take-in-backlog.md) in the inbox.

**Fix.** Frames wait for nothing. The inbox announces each such request to the engine, which keeps back only the messages to that connector (`HeldMessages`).
The inbox's [service out of turn](large-put-at-lossy-stalls-frames.md) is gone. Without it, `large_put_starves_in_backlog` failed: an `inspect` waited for a large put's turn.
So each batch now has the oldest task, whatever waits behind that.

**Wrong guess.** The unit test then passed, and the first run on servers still took 6.9 s. About 300,000 closing takes each renewed a timer every 300 ms, and one turn
ran them all. Those timers may be late, so they now have a queue of their own, of which a turn runs 4,096.

**Result.** The longest step took 2.4, 1.1 and 0.8 s, on four cores of a machine with a load of 60 to 160. In the first of these the flood's streams were redirected, for a cause that was not found.

**Not chosen.** A frame for each connector would cost every step across shards. Telling a round that the port is "unknown" would make it fail for as long as the flood lasts.

**Tests.** `ExpectedRequestsTest`, `InboxTest`, `faults/isolation/flood_at_lossy_stalls_frames.py`.
