# A priority merger stopped while its high writer and its reader both polled

**Since then:** [Loans](../loans.md) have replaced these rules, and `howeverBriefAndWhereverTheyAre` passes. That a request may meet a later partner across a cut is a [proven limit](../../docs/limits.md#proven-limits).

**Found by** an independent model tester of the fixes for timeouts. Only the name of its script was kept, and `faults/progress/brief_requests_stall_priority.py` was written anew from that.
[Barring later partners](timeout-zero-meets-later-partner.md) caused it. Commit 36974966 does not have it.

**How it showed.** High puts with a timeout of 10 ms came from 40 ms away, takes had 30 ms, and a patient put waited at the low input. Nothing flowed in 10 s, where 48 items had before.

**Cause.** A high put that is too brief for a round lingers, so that a step can serve it. The bar refused that step, since the take had come after the put's timeout. The lingering put still kept the low one out.
By the next attempt there was a newer take.

**Fix.** The bar is undone for a request that lingers at its port. It holds for all others, and so for every timeout of 0. The script now passes 41 items.

**Cost.** As at 36974966, a lingering request may complete with a partner that came up to 200 ms after its timeout. That was a known issue, and was judged less bad than a connector that stops.
To end both, the high input's shard would have to choose the put when the share arrives, though the coordinator has planned the step with one put's item. That was not built.

**Left open then.** 672 simulated mixes of placement, round trip and timeouts each ran for 10 s.

| Engine | Mixes with no step for 3 s |
|---|---|
| 36974966 | 68 |
| With the bar | 184 |
| Now | 101 |

64 of the 101 stall at 36974966 too. In 34 of the other 37, takes with a timeout of 0 are on another shard than both inputs. They used to be served now and then, with a put that may have come later.

**Tests.** `LatePartnersTest.aHighWriterAndAReaderThatBothPollStopNoPriorityMerger`. `howeverBriefAndWhereverTheyAre` and `aPutThatLingersGoesToNoLaterReader` were expected to fail.
