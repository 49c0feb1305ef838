# The last call passes an older writer

**Since then:** [Loans](../loans.md) have replaced these rules, and both cases of the script pass. A far writer whose vote is late can still be passed, which is a [known issue](../../README.md#known-issues).

**Found by** an independent model tester who tried to break [the last call](short-timeouts-across-a-cut.md), which caused it (`faults/progress/last_call_passes_older_writer.py`).

**How it shows.** Two writers and their reader share a shard, and a broadcast crosses a cut elsewhere in the region. 13 of 60 takes went to a put with a timeout of 0, though an older put waited.

**Cause.** While a round goes alone the planner serves nobody, but an expiring request still got its last call. That took it for the oldest of all, and hid its port's other clients.

**Fix.** The last call uses true ages, and sees the port's older clients. It fires nothing if an older request's step in the fragment needs one of the same ends.

**Test.** `ChurnTest.aBriefPutPassesNoOlderWriterWhileARoundGoesAlone` fails without the fix, with the writers on two ports and on one.

**Cost.** Such a request is refused even if the partner has room for both.

## A far writer (`--way far`)

**How it showed.** If every take had a timeout of 0, a patient writer at another site got none of them while a near writer went on: 0 of 64.
In its mirror, the near writer was on a third shard, and every take was refused.

**Cause.** A coordinator binds its own takes only when it decides, so the take expired under the round that counted on it. A take at a reserved port expired before the share came.
A put with a timeout of 0 never had this trouble at a coordinator, since its round holds it.

**Fix.** One mechanism ends both: the request *stays* for a step whose partner was waiting in time. It is not held, so it can still be refused for certain, or get its last call.
The script now gives the far writer every other take.

| Design | Verdict |
|---|---|
| Let the take stay for the far writer | Built. It was first rejected because "0 means at once", but a timeout limits the wait for a partner, and never did limit a commit. |
| Refuse the take while the far writer is older | That was the behaviour before the last call. The far writer still gets nothing, and nor does anybody else. |
| Lend the far put to the reader's shard before a take comes | The put could not be refused, cancelled or used elsewhere while that shard is away, and it does nothing for brief puts. |

**Tests.** `ChurnTest.briefTakesServeAFarWriterInItsTurn` and `aBriefTakeGetsTheItemOfAWriterOnANearShard`. `aBriefTakeIsRefusedAtOnceIfNoWriterWaits` guards the cost.

**Tests that changed.**
- `OneInstantTest.takesThatKeepExpiringAtItsOwnSink…` took any later refusal to mean that the step had used a newer take. The step can now end before the rival take comes, so a reader that has been served stops polling.
  It also runs with two readers, whose takes still expire under the round.
- The script's patient writer now outlasts the reader by 1 s. Its last put used to expire with the run, and was then counted as passed, in 2 of 4 runs.

**Cost.** Such a take is answered after one or two round trips. If a filter keeps a brief put from the reader for whom its port is reserved, one refusal a second may come 200 ms late.

**The 200 ms of lingering stay.** With the stay built, lingering was switched off to see whether a saved request's timeout could be exact again. Timed alarms were then shut out of a high
input's buffer (`DistanceTest.evenIfItsPutsAreBrief`), and `ChurnTest.aPutThatAFarRoundFindsLingeringLearnsItsOutcome` failed. The stay does not cover a request that no round has found yet.
The stay brings it [no later partner](timeout-zero-meets-later-partner.md) now, but [lingering can](brief-requests-stall-priority.md).

**Left open then.** An answer is due 750 ms after the timeout, so a stay must end. It lasts 450 ms at the coordinator. At a reserved port it lasts 200 ms, since the share then holds the request for another
round trip, and a longer stay would turn refusals into `unknown`. A writer that is farther away still starves: `ChurnTest.evenIfItsStepTakesLongerThanATakeMayStay`.

## A late vote

With loans, `--way far` failed once on an overloaded machine. It then passed 19 runs on a busy machine. With the cluster and 25 busy loops on one core, it failed in one run of three.
That run counted one overdue round and one aborted round, and no run that passed had either. The far writer's first vote had not come in time, so the coordinator gave the take to the near writer.

That is the rule for [late votes](one-slow-vote-stalls-near-steps.md): a shard that does not answer counts as out of reach, and its writer keeps its place. Without the rule, one slow disk stops a reader's other writers.
It stays, and the script is unchanged. `SlowVotesTest.aFarWriterKeepsItsTurnWhileItsServerStalls` shows it with a stall of 200 ms, and was expected to fail.

**Failed attempt.** A round kept its takes and its precedence for at least 500 ms, as if a handover had been announced. The far writer then kept its turn through that stall.
But one silent leaf of a funnel stopped the other writers for 513 ms, where `FairnessTest` allows 100, and four more tests failed. It was undone.
Until the vote comes, the coordinator cannot tell the two cases apart, so no wait meets both tests.
