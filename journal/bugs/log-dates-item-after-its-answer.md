# A log behind a cut dated an item after its put was answered

**Found** by a model that tested 0.6.0. With 100 ms between sites, `at` was 47 ms after the answer, and a seek to a time after the answer gave the item.

**Cause.** The log dated the item as the decision arrived.

**Fix.** A decision carries the time of its steps, and the log uses that. If the deciding shard has failed over since, the log uses the time of its own vote. Only if both have does it use the present.

**Test.** `HistoryTimesTest`, and `faults/operations/log_dates_item_after_its_answer.py`.

**Cost.** Eight bytes in each decision, and up to three small entries in the log's record. No stored format has changed.
