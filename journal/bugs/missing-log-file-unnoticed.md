# A lone server without its newest log file was healthy

**Found by** an independent model tester of replication (`faults/no_silent_loss/missing_log_file_unnoticed.py`).

**How it showed.** The newest segment was deleted or emptied, and 100 of 100 items were gone without a word.

**Cause.** Nothing recorded that a later segment existed, and an empty file passed for a creation that was cut short.

**Fix.** The outline of `last-write-damaged.md`, which is fsynced with each segment's first batch, so that a power cut cannot hide the file either.

**Cost.** One more fsync for each segment of up to 16 MiB.

**Tests.** `DamageTest.theLossOfTheNewestFileIsDamageAlsoAfterAPowerCut`.
