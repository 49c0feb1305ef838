# A copy of released takes blocked `undeploy --forget`

- **Found by** a model that tested the fixes to 0.6.0, with `faults/operations/twin_keeps_takes_that_were_done.py`.
- **How it showed.** After a first division and a `collect`, the former connector still counted the takes that partition 0 had inherited. No release had this.
- **Cause.** Nothing recorded that its take ports had been [handed on](ledger-skips-items-after-first-division.md).
- **Fix.** Its row marks them, once the heir is certain to run. They then only answer repeats.
- **Cost.** A field in the catalog, from level 4 on.
- **Test.** The script.
