# A copy that had shown a fork was spared

**Found by** the Raft simulator's seeds 9441 and 11003.

**How it showed.** Three of four disks were put back, block by block, to a history that had been given up. The fourth copy was up and answered every question. The three elected a leader, and it was set aside with the only records of the true history.

**Cause.** After a second, a pass of the gate ends as soon as enough copies have answered. Whoever answers last is then spared like a silent one. The group saw the fork in pass after pass, until one pass heard the fourth copy last.

**Fix.** A copy keeps each other's latest answer for as long as it asks, and spares nobody while those show a fork or a second bad disk.

**Tests.** The script `five-bad-disk-answers-last.txt`.

**Area:** no_silent_loss
