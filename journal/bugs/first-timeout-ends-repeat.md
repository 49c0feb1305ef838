# The first copy's timeout refused a repeat

**Found by** an independent model tester of steps (`faults/delayed_or_refused/first_timeout_ends_repeat.py`).

**How it showed.** A take with 3 s was repeated after 2 s with 30 s, and both were refused a second later.

**Cause.** Any asker's timer expired the request.

**Fix.** Only the last asker's does, and a repeat on one stream replaces that stream's timer. An earlier asker waits 300 ms more for an outcome, and then hears `unknown`.

**Cost.** None.

**Test.** `OutcomesTest.aTimeoutRunsFromTheLastArrival`.
