# `resume` answered 410, or listed nothing

**Found by** two independent model testers, under load. It has no script.

**How it showed.** A `resume` that met a `done` of its own client answered 410, or gave `kept: []` though outcomes were kept.

**Cause.** It reads the numbers and then the outcomes, and the `done` fell between.

**Fix.** A `done` from before the resume is now of an older [generation](put-fires-after-resume.md). If a later one takes part of the page away, both are read again.

**Cost.** One more read in that case.

**Test.** `ForwardingTest.resumeReadsAgainIfADoneTakesItsPageAway`.

**Area:** exactly_once
