# A replaced server's copy blocked `recover` after an old catalog is put back

**Found by** an independent model tester of the restore fixes (`faults/no_silent_loss/replaced_copy_blocks_recover.py`).

**How it shows.** A server dies and is replaced. The catalog and all views are put back from before that, and the dead server starts too. Intact shards wait for ever, and `recover` refuses.

**Cause.** The stale copy names the catalog's members, so the logs do not count as outdated. The other two wait for the replacement, which has set its copy aside.

**Fix.** While a shard has no leader, any log may be the one whose members the others wait for. So one log that differs from the catalog is enough for `status` to ask for `recover`, which keeps all three copies and goes on from the latest.
The stale copy is not taken for the [newer one](old-copies-beat-newer-one.md): without a leader that takes a majority.

**Cost.** None.

**Test.** `CensusTest.oneCopyThatAgreesWithAnOldCatalogNeitherBarsARecoveryNorWinsIt`.
