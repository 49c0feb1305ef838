# A failover erased a take just as a change added a `lossy`

**Found by** reading. A model that checked [the argument for leaving it](../unheard-takes.md) showed that nothing forces a wait of length 0.

**Cause.** The old port saves no requests until the change freezes it. A leader that was elected just before that had none to save, and the new `lossy` lost at once.

**Fix.** The old port [saves from the start of the change](../stay-and-receipts.md#rules), and so does each later leader.

**Replaced.** In 0.5.0, a leader that was under a second old made the successor wait a second for anyone. A reader that needed longer still lost its item.

**Left.** A take that a failover erased before the change began. It had [no receipt](../unheard-takes.md).

**Tests.** `ReceiptsTest.aChangeThatAddsALossySavesFromItsStart` and `ChangeUnderFaultsTest.aChangeThatAddsALossySavesTakesFromItsStart`.

**Area:** delayed_or_refused
