# A change dropped the subscribers of a log that had had no item

- **Found by** a model that tested 0.6.0, with `faults/no_silent_loss/change_drops_subscribers_of_idle_log.py`.
- **How it showed.** A deploy that gave such a log no clear successor succeeded, and ignored `--keep`. Its subscribers then missed acknowledged items, and lost their filters.
- **Cause.** `CarryOver` took a log for used only if it had given an offset.
- **Fix.** A log says that it has a stake once it has had an item or has a subscriber, and a change asks only that. See [one answer for each kind of state](../lasting-state.md).
- **Cost.** Such a change is refused until it has `--keep` or `--drop`.
- **Test.** `StakesTest.aLogThatOnlyHasSubscribersNeedsAnHeir`.
