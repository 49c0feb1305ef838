# A low input starves while puts come and go at a remote port

**Found by** an independent model tester of steps across cuts (`faults/progress/churn_at_filter_starves_low.py`).

**How it shows.** 300 routine puts wait at a filter before the high input, 20 ms away, expire and come again. None is urgent, yet low puts wait for up to 15 s.

**Cause.** The reason that lets a low item flow is a digest of all the items that wait at that port. Any arrival or departure within a round trip ends the round.

**Fix.** The reason carries a sieve: the filters and transformers on each way from the port to a high input, a `syncdrain` or a rule. If the digest
differs, the port's fragment checks that the sieve drops every waiting item. At a second look it checks those that came meanwhile. It works wherever the filters run.

**Rejected.** The coordinator could judge the items that a vote names. Safety would then rest on offers, which may lag.

**Tests.** `ChurnTest.putsThatCannotFlowHighHoldUpNoLowInput` fails at 150 ms without the fix. `AgreementTest` checks sieves against the reference.

**Cost.** Up to 16 KiB in a share, and one more evaluation of each new item while a round relies on the port. The script's low puts wait 0.1 to 0.2 s.
