# A distant site never got its shard back

**Found by** an independent model tester who checked recorded histories (`faults/progress/distant_site_never_leads.py`).

**How it showed.** With site c 140 ms from the other two, the leader resigned in favour of c again and again, and won the election itself each time.

**Cause.** After a handover the other copies stood back for 100 ms, which is less than the heir's call for votes takes to come.

**Fix.** They leave the election to the heir for 1 s, which is longer than any round trip over which a leader can last. The old leader, which has been in touch with the heir, stops waiting as soon as it suspects it.

**Cost.** If the heir dies during a handover, the shard is without a leader until that is noticed (at once for a killed process, 0.4 s otherwise), instead of for 0.1 s.

**Test.** `ElectionTest`.
