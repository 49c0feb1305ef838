# Requests of a resumed or erased name failed at a failover

**Since then:** [Requests carry their generation](../requests-carry-generations.md) in place of a date, and all cases of `fresh_request_is_superseded` pass.

**Found by** independent model testers who tried to break [the generations](put-fires-after-resume.md) (`faults/exactly_once/reused_name_fails_at_failover.py`,
`faults/exactly_once/fresh_request_is_superseded.py`).

**How it showed.** A put that waited out a failover got 503, "the client has been erased", though that had been long before.

**Cause.** A new leader did not know how old a generation was. It took an erasure for as young as its term, and a resume for 10 s older. The first guess turned good
requests away. The second let in a request from before a resume, if a failover followed within 10 s.

**Fix.** Each copy notes, on its own clock, when it first held each generation (`Births`). That is never before the generation began, so no stale request gets
in, and it is only a moment after it on a copy that was running.

**Cost.** Up to 4,096 times for each copy of a shard.

**Test.** `GenerationsTest.aRequestFromBeforeAResumeStaysOutAfterAFailover`, `aRequestFromAfterAResumeOrAnErasureOutlastsALongOutage` and
`aGenerationKeepsItsAgeAmongVeryManyLaterOnes`. The last failed at first: idle clients leave tombstones at a takeover, which dated their generations anew.

## A leader that has just started

**How it showed.** A leader that has restarted, or just received the part, has held every generation only since then. A request that came earlier, through a server
that did not know the name, got 503. A deploy to another site did that to 45 of 1,500 puts (`faults/exactly_once/request_in_move_is_superseded.py`).

**Fix.** Such a leader says that it doubts. The request's server then asks the shard's copies (`Seniors`), and one that held the generation before the request
came is proof. A copy counts from when its log got the record (`Appends`), so it can vouch even if it learned of the commit late, or has restarted itself.
At first only the shards that the request had been sent to were asked, and the deploy still failed. Now the shard on the other side of a change is asked too.

**Cost.** A stale request that such a leader doubts gets its 503 up to 3 s later.

**Tests.** `GenerationsTest.aCopyThatRanOnKnowsWhatARestartedLeaderDoubts` and `aNewNameGetsPastLostTombstones…`, `ForwardingTest.aCopyThatHeldTheGenerationFirst…`, `AppendsTest`.

**Left open then** (`fresh_request_is_superseded --fault all --servers 5`). If every copy restarts after the request came, no clock that saw the generation ran through
the outage. The request gets 503, and its repeat works. A saved time of day would help, but a jump of the clock could then double an item. Telling every server of
every shard's progress would help too, and was not built. By reading, a change within one shard also dates anew a generation that 4,096 later ones have followed.
