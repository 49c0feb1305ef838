# A seek to a future time discarded items unseen

**Found** by a model that tested 0.6.0. A local time typed with `Z` lay five hours ahead. The seek said "goes on at offset 0", and none of 20 later items came.

**Cause.** The cursor kept the time, and passed over all that came earlier. No view showed that.

**Fix.** A time past the newest item means `newest`. A time that 0.6.0 has stored in a cursor is ignored.

**Test.** `SeeksTest`, and `faults/faithful/future_seek_skips_unseen.py`.

**Cost.** A subscriber can no longer be set to begin at a later time.
