# One error holds up all results on a nearly full disk

**Found by** an independent model tester of the fix for [errors that fill the disk](job-errors-fill-disk.md), with `faults/progress/waiting_error_blocks_results.py`.
After one error of five letters no job finished, and takes at `out` got no verdict at their timeouts. No release had this bug.

**Cause.** A result that lacked room stayed at the front of the results' queue and stopped it. Only the results behind it could have freed that room.

**Fix.** Such a result holds up only its own job. The leader notes it and reads on. Nothing new is stored: the queue keeps everything from that result on, and a new leader
that reads it again finds the other tickets used. A small error needs no room, as that of an expired lease needs none. Otherwise jobs that each failed again would keep their earlier errors for good.

That alone left the last job waiting, when its error was large: the private queue kept some megabytes that belonged to no row, and they counted against its share. On a disk so full, it now keeps no such slack.

When the results' queue has itself used its share of the disk, workers wait for more space, and no lease ends meanwhile.

**Not chosen.** Holding a large error back at the port. Its lease could end meanwhile, and in a fifo before `result` it would still stop the others.

**Tests.** `KeyedGrowthTest.anErrorOnAFullDiskHoldsUpNoOtherJob`, and for the slack the script with `--letters 500000`.
