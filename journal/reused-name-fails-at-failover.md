# Requests of a resumed or erased name failed at a failover

**Found by** independent model testers who tried to break [the generations](put-fires-after-resume.md) (`faults/reused_name_fails_at_failover.py`,
`faults/fresh_request_is_superseded.py`). The first is fixed.

**How it showed.** A put that waited out a failover got 503, "the client has been erased", though that had been long before.

**Cause.** A new leader did not know how old a generation was. It took an erasure for as young as its term, and a resume for 10 s older. The first guess turned good
requests away. The second let in a request from before a resume, if a failover followed within 10 s.

**Fix.** Each copy notes, on its own clock, when it first held each generation (`Births`). That is never before the generation began, so no stale request gets
in, and it is only a moment after it on a copy that was running.

**Cost.** Up to 4,096 times for each copy of a shard.

**Test.** `GenerationsTest.aRequestFromBeforeAResumeStaysOutAfterAFailover`, `aRequestFromAfterAResumeOrAnErasureOutlastsALongOutage` and
`aGenerationKeepsItsAgeAmongVeryManyLaterOnes`. The last failed at first: idle clients leave tombstones at a takeover, which dated their generations anew.

**Still open.** A leader that has just restarted, or just received the part, has held every generation only since then. A request that came earlier, through a server
that does not know the name's generation, gets 503, and its repeat works. A saved age would not help, since no clock of that server ran through the outage. A saved time of
day would, but a jump of the clock could then double an item. A forwarding server with a copy of its own could vouch for the request; one without cannot, so that was not built.
