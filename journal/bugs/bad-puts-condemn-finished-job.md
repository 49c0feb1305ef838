# Bad puts condemned a finished job

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of the journal's admissions, with `faults/faithful/bad_puts_condemn_finished_job.py`. Ten bad puts made a good output of a full `join` or `jobs` a dead letter.

**Cause.** Nobody knew what a full buffer would give next, and that counted as suiting any put.

**Fix.** `Forecast` makes the next outputs from the items that wait to enter, and takes what is unknown from the present output. An output goes only if one of those suits the put.
That also shows a good job behind a bad one at `work`, which was never seen while the buffer had room.

**Not chosen.** With no sample at all, one bad group would block a full `join`.

**Cost.** A buffer that was full of bad items [then had good puts refused](bad-items-fill-keyed-buffer.md).

**Test.** `BlameTest`.
