# At some timings, steady rivals starved a step

**Since then:** [Loans](../loans.md) have replaced these rules, and `evenIfOnePartnerComesSeldomAndTheOtherIsInFarRounds` passes.

**Found by** a model fixer who ran `StarvationTest` on seeds 1 to 3,999 instead of the usual 150, to check [shortcuts](far-bystander-slows-near-steps.md). It has been seen only in the simulator.

**How it showed.** With no faults, one patient writer waited for 5 s or more, in some runs until the end, while its rivals were served. Of the first 10,000 seeds at least 22 failed. Most were then traced.

| Seeds | Cause | Fix |
|---|---|---|
| 1734 | A split buffer's place came back just after each attempt. | [Lookouts](near-step-starves-behind-far-ones.md). |
| 1384, 3554 | A port was in a child's slower round for the whole attempt, or its client came between attempts. | A lookout for that port. |
| 1785, 2105 | A mirror's lane that a child keeps serving is never empty, so it looked old. It had every attempt, and each ended at once as a success. | Such a lane has waited since its position last moved. |
| 2358, 7351 | A child's rounds for the request all lost to the root's. The root took the child's plans for service, and so never gathered. | An end counts as served only when a lane has moved, other than by a timeout. |
| 399 | An attempt let the ends go while a round held the request, even one that had fallen short. Doomed steps then went first again. | Only a round that may still commit opens it. |
| 6983 | The root gathered the ends, and then left their step to the child, from which it had reserved them. | It leaves no step of its own attempt. |
| 7888, 9431 | A step of two ends was never gathered, as a lone partner is reserved. But the partner was always ready, and expired in the round. | While rounds fall short, it is gathered after two attempts' time. |
| 2026, 3664, 6138, 6736 | Each request first waited two attempts' time for a child that could not see the step's wires, or whose rival was the root. | The child then has no first try. |

**Failed attempt.** Lifting an end's pause only if the gathering fragment itself used the end. That cured 833, 1785, 2105 and 3554, but 399, 1384 and 2738 failed instead.

**Left open then.** Seed 4099 passed with these fixes, and failed again, with 7 s, when another change moved its timing. One partner comes every 340 ms, and the other is in a child's rounds of 150 ms.
An attempt lasts 138 ms, since it goes by the step's own votes, and a lookout awaits only one port. So it succeeds only now and then. `evenIfOnePartnerComesSeldomAndTheOtherIsInFarRounds` runs that seed
for three minutes, in which the longest wait is 18 s, and was expected to fail.

**Seeds that are not enabled.** Of the first 8,000, only 2915 and 6633 failed with these fixes alone, and beyond those 8890 is known. Their step needs two writers that pause, and never wait at the same time.
On one shard it does not fire once, so there the test asks for more than is promised.

**Cost.** More steps are gathered, so rivals wait for an attempt more often, and a root decides a few more steps that a child could have. A root builds an automaton for each child behind which it has gathered.

**Test.** `StarvationTest.aStepThatNeedsBusyEndsIsServedAtRareTimings`. It replaces a test that skipped itself, and keeps that one's three seeds and its limit.

**Area:** progress
