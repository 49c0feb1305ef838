# A replay dropped items that its subscriber had never handled

**Found** by a model that tested 0.6.0. A library's loop handled 10 of 50 items and crashed. Once the log's time had passed, `seek --to oldest` succeeded, and the other 40 never came. The lag read 0 meanwhile.

**Cause.** Taking ahead moves the cursor, so the log dropped those items. Their only copies were the name's kept outcomes, which the seek acknowledged.

**Fix.** A seek reads the offsets of the kept outcomes, and spares those that it asks for and the log lacks. The cursor goes behind them. If that would not give the sought items in order, the seek is refused.
A refusal's `oldest` includes them, and the lag counts them. [The journal of logs](../logs.md) says why they do not hold the log instead.

Another model then found that the first fix took an earlier log's kept items for this one's, and that a seek to a time dropped those of a former `fifo`. Telling them by their `at` erred both ways, as a third model showed. A cursor now notes the seq at which it began, in a field that 0.6.0 ignores, and earlier takes count as older than the log's.

**Test.** `SeeksTest`, and `replay_drops_unhandled_items.py`, `seek_skips_items_of_new_log.py`, `seek_gives_items_of_former_log.py`, `seek_repeats_items_after_fast_clock.py` and `seek_to_time_drops_items_of_former_fifo.py` in `faults/faithful`.

**Cost.** A seek to `oldest` reads the name's kept outcomes, from the disk if they lie there. A reader that never says `done` now shows a lag. No format has changed.
