# Polling subscribers stall a filtered broadcast

**Since then:** [Loans](../loans.md) have replaced these rules, and the script passes. What was left has [a page of its own](takes-spoil-branching-lossy.md).

**Found by** an independent model tester who tried to break [the second looks](lossy-misses-earlier-take.md) (`faults/progress/polling_readers_stall_filtered_broadcast.py`).

**How it shows.** 20 subscribers, each behind a `lossy` and a `filter` and 20 ms away, take with timeouts of 250 ms. 2 to 4 puts complete in 25 s, against about 70 with 0.2.0 or without the filters.

**Cause.** A take that comes during a round can be given the item only at a port right behind a `lossy`. At any other it ends the round, and the takes that the step had planned on expire meanwhile.

**Fix.** After a round has fallen short, the automaton finds the next step's *optional* takes, with the item that each would get. The step goes alone, and
each fragment gives or loses that item as at a folded `lossy` ([architecture](../../docs/internals/rounds.md#one-instant)). A port whose requests a round has missed also lingers.

| Design | Verdict |
|---|---|
| Fold filters into the sink when compiling | It misses a filter on another shard than its reader, a port with two publishers, and parts that are deployed already. |
| Optional takes in every round | A mirror would not know which takes a run has used. |
| Hold the takes that come, and amend the round's shares | It would serve any shape. Not built: it changes what a fragment has logged and voted for. |

**A flaw in the first version.** 150,000 random connectors showed that a planned take behind a filter is not optional if an `#RBA` rule fires in the step:
without the take, another rule may give an item that the filter drops, which rules the loss out. Such a take now fails its round by leaving, as before.

**Tests.** `ChurnTest.pollingSubscribersStopNoBroadcast` fails in five of six cases without the fix. `AgreementTest` checks optional takes against the reference.
`StarvationTest` now draws such shapes, round trips and pollers from seeds: 134 of 900 starved before, and 17 do now.

**Cost.** The script completes 73 puts, none in over 0.6 s. A refusal may come 200 ms late. A plain broadcast to busy readers is no faster:
it needs a second look whatever its takes are bound by.

**Left open then.** All 17 seeds have a `lossy` that leads to a router or to two take ports. No one fragment can settle such a loss, so a step
commits only if no take comes or goes for about two round trips. Lingering took these from 41 seeds to 17. `StarvationTest.notEvenIfALossyBranches` shows it.

**A later attempt, which failed.** Two of the seeds were traced. Every round falls short at its first vote: the take that it planned on has expired, or a take has come to a port that it
took for empty. A gathering cannot help, since it keeps ends from steps and not requests from coming. So longer lingering was tried, on the first 150 branching seeds:

| Lingering | 200 ms, as it is | 300 ms | 600 ms | 5 s |
|---|--:|--:|--:|--:|
| Seeds that starve | 13 | 9 | 6 | 11 |

None cures it, and the longer two would break the bound on how late an answer may come. What is left to try is amending a round's shares, as above.
