# A writer at another site starved behind younger local ones

**Found by** an independent model tester of steps across cuts (`faults/progress/remote_writer_starves.py`).

**How it showed.** Two sites each had a writer and a reader, joined by routers. One put waited at the root's site, and 95 younger puts at the other passed it in 20 s.

**Cause.** The lower fragment fired its own step as each take came. A claim began only after such a step and lasted about 60 ms, so it never met the next take.

**Fix.** A fragment that sees a request wait for 100 ms reserves each end behind another child that is all that the request lacks. Lower fragments only offer a reserved
end. The reservation stands until the request is served or gone, or the link to the parent is lost. If the end is used and the request still waits, as behind a filter, it rests for a second.

**Wrong guess.** Reserving every end that `why` names sent a `variable`'s local writes through the root, for a take that lacked another put as well.

**Cost.** A step at a reserved end takes a round. A cut region looks at its waiting requests ten times a second while it is active.

**What is left.** A request that lacks two ends at once still relies on claims, which last for a fixed time.

**Test.** `DistanceTest.noYoungerPutPassesOneThatWaitsAtAnotherSite`.
