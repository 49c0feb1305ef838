# Failover of a Raft group

**Problem.** A new leader should serve in about half a second, without false failovers on busy machines. SOFAJRaft
checks its leader only when a periodic timer fires, so it notices a silent one after one to two timeouts, and it pings
a frozen peer before each election.

**Choice.** The library's election timers are silenced, and `Elections` and `Run` keep the times.

- Heartbeats go every 100 ms, and a follower campaigns 500 ms after the last, or at once if the leader's connection
  closes. A copy that still hears the leader refuses the pre-vote, so one bad link unseats nobody.
- There is no random wait. Of two copies that grant each other a pre-vote, the one with the greater id gives way.
- A leader resigns after 600 ms (800 ms before 2bcbde9) without replies from a majority, or when a write to its disk has taken 3 s.
- A candidate waits twice as long with each term that elects nobody, because an election takes three fsyncs in a row.
- A failed handover ends the term. The library would resume it, with a hole where it had refused records.

## Measurements

`Benchmark failover 12`, at a578081: three processes, 12 ms round trips, 1,000 records of 50 KB a second, C1 only, on 32
cores with a load average near 20. Milliseconds from the fault to the next commit, 15 times each:

| | Median | Range |
|---|---|---|
| kill -9 | 193 | 171 to 211 |
| SIGSTOP | 591 | 587 to 684 |
| Partition | 591 | 585 to 669 |

## What failed

I expected false failovers to come from followers. They came from the library's check that a leader has a majority,
which goes by when requests were sent and gives a heartbeat 250 ms. With random servers paused for 200 ms, 60 times, at a
load average near 60, the leader resigned 9 times (8006688). Going by when replies arrive, it never did (3f24591).

At a load average of 115 to 165, with writes that stalled for over 3 s, 80 such pauses gave 2 and 3 failovers. In those
runs three failovers were timed at 26 to 28 s, one did not come within 30 s, and once a restarted copy had not caught up
after 30 s. The benchmark then could not tell that it was hitting a follower after a failover of the group's own, which
may explain the slow failovers but not the slow copy. The cause was not found. At ordinary load it did not come back in
about 180 rounds of four random faults each, with snapshots in flight; the slowest recovery there took 5.5 s.
