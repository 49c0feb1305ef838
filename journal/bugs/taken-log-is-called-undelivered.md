# `undeploy` called a log's items undelivered, though every subscriber had them

**Cause.** The refusal counted all that a log keeps. So it advised to take the items, which changes nothing, and an operator could not tell whether `--force` would cost a subscriber any.

**Fix.** The refusal now says that the present subscribers have taken them all, and names `purge`, which drops nothing else.

It is still a refusal. A log keeps each item for its time also for a name that has yet to come, so dropping it earlier takes an operator's word.

**Test.** `faults/operations/taken_log_is_called_undelivered.py`.
