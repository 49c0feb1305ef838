# Names with half a surrogate pair became one

**Found by** an independent model tester of the limits (`faults/exactly_once/client_names_collide.py`).

**How it showed.** Two such names were two clients at the leader, and one after a failover or through a follower. Repeats fired twice.

**Cause.** HTTP accepted a string that UTF-8 cannot hold, and each encoder wrote `?` for the half.

**Fix.** HTTP answers 400 to a name with such a half, or with bytes that are not UTF-8, and so does every string of an admin request. The Java and
TypeScript clients refuse it before they send; Python's always did. A name that 0.2.0 stored has the `?`, and is reached by that.

**Cost.** None.

**Test.** `ForwardingTest.aNameThatUtf8CannotHoldIsRejected`, and `test_a_name_that_utf8_cannot_hold_is_not_altered` for the three clients.

**A wrong step.** TypeScript first threw from the link's constructor, after the session had started its timer, which then crashed the process.
