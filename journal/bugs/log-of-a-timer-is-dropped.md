# A log that a timer feeds was dropped

- **Found by** a model that tested 0.6.0, with `faults/no_silent_loss/log_of_a_timer_is_dropped.py`.
- **How it showed.** A change of the timer's token restarted the offsets, and a plain `undeploy` dropped the items. `purge` was refused.
- **Cause.** No put reaches such a log, so its items passed for the connector's own tokens.
- **Fix.** A buffer with a stake is never taken for one of tokens, whatever feeds it. See [one answer for each kind of state](../lasting-state.md).
- **Cost.** None.
- **Test.** `StakesTest.aLogThatATimerFeedsOutlastsItsRing`.
