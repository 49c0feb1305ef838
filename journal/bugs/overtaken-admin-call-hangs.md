# An overtaken admin call waited 55 s for its answer

**Found by** an independent model tester of the core (`faults/operations/overtaken_admin_call_hangs.py`).

**Cause.** The catalog's final word had the same kind as a leader's silence, so the forwarding server repeated the call until its patience ended.

**Fix.** It has a kind of its own, `UNCERTAIN`, which no server repeats. Callers still get 503.

**Test.** `ChangesTest`.
