# One step on a fast clock froze `at`

**Found** by a model that tested 0.6.0. After one step with a clock 400 days ahead, all later items had that `at`. A seek to a time replayed everything, and `history --until` was empty.

**Cause.** A part's time never went back, and was both the date and the order of its steps.

**Fix.** A server goes by the other servers' clocks if most contradict its own. A time that is far ahead all the same is given up, and logs and histories keep their order apart from it. [The design](../times-of-day.md) has the options and what is left.

**Test.** `HistoryTimesTest`, `AgreedTimeTest`, and `fast_clock_freezes_at.py` and `slow_clock_makes_seek_skip_items.py` in `faults/operations`.

**Cost.** Each server makes up to five small calls every 2 s. Going back has new formats, so it waits for level 4.
