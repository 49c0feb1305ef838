# One client's old gap used up another's wait

**Found by** a model that checked [the windows in which a `lossy` loses](../unheard-takes.md), by reading.

**Cause.** A port had [one timer for all gaps](early-seq-stalls-lossy.md). While one stayed open, another reader's take that had been overtaken was not waited for at all.

**Fix.** Each missing request has its own 2 s. Waits that overlap end after 4 s in all, until none runs.

**Not chosen.** With a lease for each gap, any reader that skips a seq would stop a broadcast for 10 s.

**Since 0.6.0** no step waits for a gap, since a take behind one has no [receipt](../stay-and-receipts.md) (`ReceiptsTest.aTakeBehindAGapHasNoReceiptAndHoldsNoStep`).

**Area:** progress
