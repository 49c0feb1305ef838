# A put that two streams had cancelled fired

**Found by** an independent model tester of the clients (`faults/exactly_once/twice_cancelled_put_fires.py`).

**How it showed.** A put was only ever sent as cancelled, on two streams. The second to ask ended, and the put fired.

**Cause.** A request remembered only the last session that had cancelled it.

**Fix.** It remembers each, and is cancelled while the last of its remaining askers wants that.

**Test.** `OutcomesTest.aRequestStaysCancelledWhenALaterAskerHasGone`.
