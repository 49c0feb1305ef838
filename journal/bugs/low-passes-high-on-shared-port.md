# A low item passed a saved high one from the same port

**Found by** an independent model tester of steps across cuts (`faults/delayed_or_refused/low_passes_high_on_shared_port.py`).

**How it showed.** Two filters split one port into the inputs of a `prioritymerger` at another site. A take got a routine item while an urgent one
was saved and its offer on the way.

**Cause.** An end that a step used was dropped from its reasons, and a use checks only one client's lane.

**Fix.** A put port stays a reason if the search for a rival has read its clients' items. The search for a needless loss only repeats the step's own
items, so it adds none: otherwise every arrival at a busy port would fail a `lossy`'s round. A round now works out all of a step's needs before it takes the holds.

**Cost.** Such a round falls short if another put reaches that port while the offer travels.

**Tests.** `StaleViewsTest.aLowItemPassesNoHighOneThatWaitsAtTheSamePort`. `AgreementTest` had kept a used port's other clients fixed, which no round
does. It now varies them unless the port is a reason. Its check that a reason is unused allows put ports.
