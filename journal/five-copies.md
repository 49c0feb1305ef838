# Five copies

## The problem

With 60 servers, 174 of 1,770 pairs shared a shard, so one double failure in ten stopped one. A power cut from which one of nine servers did not return stopped three of ten shards until `recover`.
Five copies alone mend neither: [the gate](restart-gate.md) asked every member, so with one of five dead, each restart took a voter away for good.

## The obvious rule is wrong

"Three of the four others" meets every majority that the restarted copy was in. But a majority is not formed at one instant. Its collector adds up replies, and may be the silent one:

1. Leader a sends a record to b alone. b acknowledges it, and loses its disk.
2. b asks c, d and e, none of which has the record, and goes on.
3. a's record reaches c. a counts itself, b and c, and commits what only two disks have. b, d and e can elect a leader without it.

A vote goes the same way. Among three this cannot happen, since the collector is always asked. Without `CLOSED_TERM` the model finds that history in 15,520 states, and without `CONFIRMED_VOTES` the one with a vote in 142,835.

## Options

Only the last was built. The others were judged by reasoning.

| Option | Verdict |
|---|---|
| Every reply carries its sender's count of restarts heard of, and a collector starts over when one changes | Safe. It adds fields and a check to every append, for a case that comes with one restart in many. |
| Always end the term, two terms above the highest heard | It needs a bound on the terms that a silent candidate can have reached, so pre-votes must save terms. Each restart beside a dead server would cost every shard an election. |
| The same, but not if the leader answers and nobody has granted a pre-vote | A term that only a fence has made breaks that bound, after four restarts in one campaign. Each repair of it needed another. |
| **Confirm votes; end the term only if its leader did not answer** | Chosen. Nothing changes on the path of a put. An election takes one more round trip, and a restart under a live leader costs nothing. |

[The rules](../docs/internals/five-copies.md) are in the manual.

## What nearly went wrong

| Found by | Trap |
|---|---|
| Reasoning; `CLOSED_TO_SINK` | A copy whose first start heard everyone may later lower its floor without the leader. That needs the fence too. |
| Reasoning; `SAME_RUN` | A second vote is no confirmation. Two voters can forget in turn, so that their votes are never on disk together. It takes three restarts. |
| Seed 2150 of 3,000 | A copy that was no member yet heard three of five, one of them emptied, and reported a loss. It now spares no more than a member does. |
| Reasoning | With two candidates among four, the voters on both sides refused pre-votes for 0.5 s. A voter no longer waits for a candidate that has given up. |
| Reasoning | A copy that starts last hears no questions, and would not know that most copies had restarted. Ballots now say so. |
| Reasoning | Five copies as 3+1+1 stop when one site is lost, which three copies ride out. A shard keeps three until it can have 2+2+1. |

## Evidence

`spec/check` runs the small settings. These larger ones were run once, and hold:

| Setting | States |
|---|---|
| Five; two candidates, any of them silent; one restart with any disk | 5,891,223 |
| Three to five, and back, with two terms | 3,505,089; 2,399,314 |
| Three to four, and back, with two terms, and any server restarting | 2,462,207; 2,089,977 |

The conversions were run with the rule as it was before seed 2150, which allows more. Five with two restarts of any server did not finish in 6 GB, and had no error in 26 million states. Five servers that all campaign and restart are out of reach.

## On separate machines

**Question.** Do five copies ride out two destroyed machines, and a power cut from which one never returns, with nothing lost? Only separate machines lose their unsynced writes and vanish without closing a connection. Six are the fewest that leave a choice of five.

At 7eea480e, six two-core machines at three sites (4, 10 and 12 ms) ran `quarter` at 3,000 for 80 s, with `manifest` in two partitions and a history. `bench` recorded every request, and `verify` judged the record.

| Fault, with no operator | Longest wait | Violations |
|---|--:|--:|
| All six lose power and their witness files, and one is destroyed. The others are started 4 s later. | 19.7 s | 0 |
| Later, two of the remaining five are destroyed within half a second. | 2.0 s | 0 |

After the power cut the first puts completed about 8 s after the start, and the backlog was cleared 10 s later.
