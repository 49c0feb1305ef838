# A first division before `upgrade --finish` kept takes twice

- **Found by** a model that tested the fixes to 0.6.0, with `faults/upgrades/division_before_finish_repeats_takes.py`.
- **How it showed.** `collect` printed each take of a plain HTTP client twice, and gave back takes that were done. No release had this.
- **Cause.** Partition 0 got a copy of the take ports, but the [mark](twin-keeps-takes-that-were-done.md) on the original needs level 4.
- **Fix.** Below level 4, a division that would copy a kept take is refused. At first that was judged only before the pause, so a take that completed in between was still kept twice.
- **Cost.** Until the upgrade is finished, even a plain HTTP client's takes must be collected first.
- **Test.** The script, which needs a build of 0.6.0. Only `DivisionTest` has the race.
