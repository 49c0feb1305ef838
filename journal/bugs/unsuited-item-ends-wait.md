# An item that a filter drops ends a wait for two partners (open)

**Found by** an independent model tester of patience (`unsuited_item_ends_wait`). A take was still unserved after 80 s, while its rivals had 133 steps each.

**Cause, by reading.** `Waits` takes a wait for met once each end has any supply. The unsuited item is then dropped, and the other partner goes to a rival.

**Left to try.** End a wait only when the request has a step with the actual items, and let steps go by that only drop one.
