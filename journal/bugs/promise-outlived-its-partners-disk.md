# A promise outlived its partner's disk

**Found by** the Raft simulator's seed 15466.

**How it showed.** A copy asked for an operator, since the data of every copy was damaged or missing. One copy had it all.

**Cause.** The partner vouched for the copy's promise, lost its disk, and answered the same pass again. The promise still stood in for the third copy, with the empty log of the time when it was made.

**Fix.** A promise stands in for the third copy only while the partner's latest answer lacks no records.

**Tests.** `CensusTest.aPromiseStandsInForNobodyOnceItsPartnerHasLostItsDisk`.

**Area:** saved
