# `status` gave upgraded servers their old version

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three servers of 0.2.0 or 0.1.0 were stopped, and two were started with 0.3.0. While the upgrade waited for the third, `status` showed the two as `up` with the old version.

**Cause.** The version came from the catalog, which only its leader updates, and it had none.

**Fix.** A server's answer to the survey carries its release. The catalog speaks only for servers that do not answer. The reply to `status` has no new field.

**Tests.** `CensusTest.aServerThatAnswersHasItsOwnReleaseAndASilentOneThatOfTheCatalog`; `faults/upgrades/status_shows_old_release.py`, which needs an earlier release.
