# A repeat that ended as unknown expired the first request

**Found by** an independent model tester. A take with 35 s left ended, and a `lossy` lost its item.

**Cause.** A request stayed expired after the session whose timeout had passed was gone.

**Fix.** A request knows for which sessions it has expired. When the last of those leaves, it waits again for the others.

**Test.** `DurableWaitingTest.aRepeatThatEndsAsUnknownLeavesTheFirstRequestItsTime`, and `unknown_repeat_expires_take`.
