# `deploy --partitions --reuse` met a bug

- **Found by** a model that tested the fixes to 0.6.0, with `faults/operations/reuse_of_partitions_meets_bug.py`.
- **How it showed.** A forgotten name could not get partitions again. No release had this.
- **Cause.** The fix for [forgotten names](forgotten-name-returns-in-partitions.md) wrote to the edit before the layouts had their ids, which must come first.
- **Fix.** The ids come first.
- **Cost.** None.
- **Test.** `LastingStateTest` reuses each name that it has forgotten.
