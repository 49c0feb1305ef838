# A retry that waited in a mailbox or a log was given again in each lease

**Found by** an independent model tester.

**How it showed.** With a `mailbox` or a `log` between `work` and a confirming port at which nobody took, that buffer got a copy of the retry in each lease. No try was used.

**Cause.** The [walk behind a retry](../confirmed-retries.md#a-retry-of-which-no-port-has-told) looked for it among a table's rows. A mailbox and a log have none, so their ways always looked clear.

**Fix.** A mailbox's mark is a time, which the retry has passed once its name's queue has nothing that old. If the walk does not know the item, that must hold of every queue.
A log's mark is an offset, which it has passed once any subscriber has, or the log has dropped it. With "every subscriber", one that is gone would keep the job leased for good.

**Tests.** `SilentWorkerTest` and `faults/clients/retry_doubles_in_mailbox.py`.
