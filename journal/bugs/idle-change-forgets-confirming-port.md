# A change or purge of a `jobs` forgot its confirming ports

- **Found by** a model that tested 0.6.0, with `faults/faithful/idle_change_forgets_confirming_port.py`.
- **How it showed.** After a change of an empty `jobs`, a job that came while the workers were away left by `failed`, though none had got it. A purge also forgot cancelled leases.
- **Cause.** An empty buffer handed its table on only if its kind was on a list, and a purge handed on only a log's.
- **Fix.** Every keyed buffer hands on its table. For a purge, each kind says what outlives its items. See [one answer for each kind of state](../lasting-state.md).
- **Cost.** None.
- **Test.** `StakesTest.anEmptyJobsHandsOnItsTable`; the script guards the purge.
