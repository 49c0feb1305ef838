# Quick steps kept shortening the lease of a far one

The lease described here has been replaced by [second looks](lossy-misses-earlier-take.md).

**Found by** an independent model tester of steps across cuts (`faults/progress/far_lossy_starves.py`).

**How it showed.** While a hub sent 300 items a second to a near site, a put for a `lossy` 70 ms away never completed.

**Cause.** A coordinator had one lease for all its rounds. Each quick round took a quarter off, so the far round lapsed at every try.

**Fix.** A lease is kept for each participant, and a round has the longest of its own. A lapse doubles the lease for the retry alone, so one stall does not
widen the time in which later rounds can miss a take. The shortest lease is 50 ms, where it was 100.

**Tests.** `OneInstantTest.quickRoundsDoNotStarveASlowRoute` and `anEarlierStallChangesNothing`.
