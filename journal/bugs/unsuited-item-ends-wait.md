# An item that a filter drops ended a wait for two partners

**Found by** an independent model tester of patience (`unsuited_item_ends_wait`). A take was still unserved after 80 s, while its rivals had 133 steps each.

**Cause.** `Waits` took a wait for met once each end had any supply. The unsuited item was then dropped, and the other partner went to a rival.

**Fix.** Only an item that could serve the request is a partner (`Sightings.suits`). Any other ends no wait, and is not held back, whether it is dropped, refused or read elsewhere.

That alone mended four of the test's ten cases. The others starved too:

| Cause | Now |
|---|---|
| One request was examined for each item. Beside another idle reader, the take was always shown the wrong one. | Up to 16 are, within the work that one had. |
| An item on which an expression fails passed for a partner. | It does not, unless the request itself is to blame. |
| Behind a watch with a sieve, no use counted as passing the request, not even by the watcher's own steps. | Those count. |

**How long to wait.** A source's usual pause says nothing of its suitable items. Where others have been seen, the time since the request's last wait stands in for it.

**Cost.** One more search for each wait, and one for each item at such a source meanwhile.

**Test.** `TwoPartnersTest.anItemThatDoesNotSuitEndsNoWait`.
