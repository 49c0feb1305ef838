# A copy that knew it was behind led

**How it showed.** `faults/saved/ready_before_caught_up.py` empties each disk in turn, and waits for `/readyz`. Of 600 acknowledged items, 240 to 426 were left, and `status` was healthy.

**Cause.** There were two. `/readyz` asked only whether each copy knew a leader, so the last full disk was emptied while the other two were still being filled.
And the gate lowers the floor of a copy without a leader to what the others have now, since the floor may name an entry that never committed. It did so for committed entries too.

**Fix.** `/readyz` waits until each copy, the catalog's too, has saved the log up to its floor. The floor never sinks below the latest commit that the copy has heard of, which it saves.
If no copy holds that commit, the shard stops.

**Tests.** The script now waits about 25 s for each server, and gets 600 of 600. `gate-known-commit.txt` and the Raft simulator empty the disks without waiting, and expect the stop.
