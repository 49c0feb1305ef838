# A retried letter came to lie between a new fork and its join

**Found by** an independent model tester of the operator's tools (`retried_letter_skews_join`).

**How it showed.** After `dead retry`, every order got the next one's price.

**Cause.** A change asked of held items whether they would lack their partners, but not of dead letters.

**Fix.** It asks the same of both. Such letters stay, and the difference names the `--keep` that lets them go back.

**Tests.** That script, and `PartwayItemsTest.aLetterDoesNotGoBackToBetweenANewForkAndItsJoin`. The oracle cannot see this, since any retry may give items other partners.
