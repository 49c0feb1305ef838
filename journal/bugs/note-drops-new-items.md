# `take` skipped a new cluster's items

**Found by** an independent model tester of the fixes to the clients (`faults/exactly_once/note_drops_new_items.py`). The note of written lines, which
[stopped-take-repeats-lines.md](stopped-take-repeats-lines.md) brought, had caused it.

**How it showed.** A cluster went down under `take`, and was made anew with the same input. `take` released all five items and wrote none.

**Cause.** The note knows an item by its number, step and bytes, and a new cluster with the same history gives the same ones.

**Fix.** A line that was written had been settled, so a note that names a `seq` which the name has not reached is of another history, and is deleted.

**Test.** `WrittenItemsTest`.
