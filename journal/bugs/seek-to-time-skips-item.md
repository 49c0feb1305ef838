# A seek to a time skipped an item that was put after it

**Found** by a model that tested 0.6.0. With Python's `datetime.now()` just before a put, a seek skipped 5 of 150 items. `history --since` did the same.

**Cause.** `at` is rounded down to a millisecond, and the time that was asked for was rounded up.

**Fix.** All times are rounded down, also that of `history --trim`.

**Test.** `SeeksTest`, and `faults/faithful/seek_to_time_skips_item.py`.

**Cost.** A search may also give an item from earlier in the same millisecond.
