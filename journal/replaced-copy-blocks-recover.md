# A replaced server's copy blocks `recover` after an old catalog is put back

**Found by** an independent model tester of the restore fixes (`faults/replaced_copy_blocks_recover.py`). It is open, and no fix has been built.

**How it shows.** A server dies and is replaced. The catalog and all views are put back from before that, and the dead server starts too. Intact shards wait for ever, and `recover` refuses.

**Cause.** The stale copy names the catalog's members, so the logs do not count as outdated. The other two wait for the replacement, which has set its copy aside.

**What was done.** `recover` could have taken that stale copy for the [newer one](old-copies-beat-newer-one.md). It no longer does while any member has a copy set aside. Putting back a later catalog ends the wait.
