# An admin call could act twice after a network partition

**Found by** the cluster simulator, in one seed of about 3,000.

**How it showed.** A `dead drop` dropped its letter, and then said that it had dropped none. A `purge` could likewise have dropped items that came after it.

**Cause.** The new leader of the catalog had let the call in. A repeat reached the old leader, which said that the call named a stale version.
An objection writes nothing, so nothing showed that this leader was deposed. The caller took it for proof that the call had not acted, and made it anew.

**Fix.** A leader commits an empty record before it calls a version stale. The first try of a change names no version, so most changes cost one more commit.

**Test.** `ChangesTest.aDeposedLeaderCallsNoRepeatStale`.

**Area:** all_or_nothing
