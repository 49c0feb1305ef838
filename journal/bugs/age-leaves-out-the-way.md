# A request's age left out its way to the leader

**Found by** an independent model tester who tried to break [the fixes of held requests](held-undeploy-after-catalog-failover.md).

| Script in `faults/` | How it showed | Fix |
|---|---|---|
| `forwarded_undeploy_drops_items` | A link stalled for 0.6 s, and an `undeploy` on it dropped the next deployment's items. | A server first asks for the leader's time, and dates the call from that. No delay can make it seem newer. |
| `far_put_fires_after_resume` | With 140 ms between sites and no fault, a put fired after its `resume`, or twice after `forget`. | The leader says how old the generation is, and the server that has the request compares. |
| `forwarded_resume_ends_session` | A `resume` on a stalled link ended the session of a later one. | A `resume` over HTTP must name the generation that it follows, which it learns in the same way. |
| `failover_supersedes_fresh_request` | A good put got 503 at a failover, since its first try had shown an outdated generation. | It may pass to a generation that is surely older than itself. |

**Cause.** An age was taken when a message left, and read as if it had arrived at once. Two guesses, of 50 and 100 ms, stood in for the way.

**Cost.** One more round trip for each admin change, and for most resumes over HTTP. A slow answer makes a request seem older, so it is asked for again, a few times, and may then get 503.
Admin calls within 50 ms count as made together. Requests once did within 10 ms, [which was wrong](near-put-fires-after-resume.md).

**Tests.** `ChangesTest.aCallThatWasHeldOnItsWayToTheLeaderDoesNothing`, `GenerationsTest.aSingleResumeMustShowWhatItFollows`, and `ForwardingTest.aRequestThatWasSlowOnItsWay…` and `aRequestThatShowedAnOutdated…`.
