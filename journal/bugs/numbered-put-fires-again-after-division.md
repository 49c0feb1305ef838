# A numbered put fires again after a new division

A model found it while it tried a tester's lead, which was that the advised repeat would be refused. `put q/in VALUE --client w --seq 1`, run again after another count of partitions, put the item a second time.

**Cause.** The repeat went to the key's new partition, where the name had not used that number. Only a writer that resumed its name was told that its numbers were of another division, and a single numbered put resumes nothing.

**Fix.** A writer that brings its own numbers and names no partition asks for the same check, with `Open.replays`.

**Test.** `test_a_numbered_put_does_not_fire_again_in_another_division`, on real servers.

**Cost.** Once a connector has been divided anew, such an opening asks every partition, and fails while one is down. Naming the partition avoids that.

**Area:** exactly_once
