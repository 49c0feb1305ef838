# A put fired after `resume`, at a server that stalled for 4 ms

**Since then:** [Requests carry their generation](../requests-carry-generations.md) in place of a date, and [admin changes name their version](../admin-versions.md).

**Found by** the model developers, as what [the dating of requests](age-after-a-stall.md) left (`faults/exactly_once/put_fires_after_brief_stall.py`).

**How it showed.** A follower was paused for 4 ms and sent a put, and its client resumed at the leader. In 125 of 200 trials the resume called the `seq` unused, and the put then fired.

**Cause.** A request that is read within 10 ms of its thread's last look counts as new. The kernel's clock is too coarse to say more.

**Fix.** `resume` and `forget` over HTTP wait 20 ms before they begin, which is the most that a date can be too late. An earlier request then acts before them, or is surely older.

**Cost.** Those 20 ms. Of two resumes of one name within them, the second may get 503.

**Test.** `ForwardingTest.aGenerationBeginsOnlyWhenEarlierRequestsCanNoLongerSeemNewer`.

**Left open then**, each with a test that was expected to fail.

| What | Test |
|---|---|
| A brief stall goes unseen. That now matters only to admin calls, since [streams wait too](put-fires-after-stream-resume.md). | `IntakeTest.aBriefStallDoesNotMakeARequestNewer` |
| An admin call can act after one that came under 50 ms later. Over gRPC, a stall of 50 ms more goes unseen. | `ArrivalsTest.aCallIsOvertakenByOneThatCameJustAfterIt` |

If dates are uncertain by some time, and a resume takes less, then a request from just before it and one from just after it can get the same date. Either the first acts, or the second is
turned away. So the only full cure is for the later call to last that long. That is 100 ms for every admin change.

**Failed attempt, for admin calls.** A call was refused unless it was dated 60 ms after its rival, and each change answered 110 ms late so that the next would be. On a real server, two
`undeploy` calls that were sent side by side, with no fault, then gave a 503 in three trials of three, where both succeed today. No rule avoids that: a call that was held unseen behind a
later one looks the same as one that came just after it. So a cure must refuse one of any two different calls that come together, and slow every change. It was not kept. The order is wrong only
for a caller who sends a second call within 100 ms of one that has not been answered.
