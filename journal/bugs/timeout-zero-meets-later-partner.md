# A take with a timeout of 0 got an item that was put later

**Since then:** [Loans](../loans.md) have replaced these rules, and `norDoesATakeBehindItsClientsEarlierOne` passes. That a request may meet a later partner or value across a cut is a [proven limit](../../docs/limits.md#proven-limits).

**Found by** an independent model tester of the fixes for order (`faults/faithful/timeout_zero_meets_later_partner.py`). [The stay](last-call-passes-older-writer.md) caused it, and no release has it.

**How it showed.** A writer waited 300 ms away. The take stayed for it in vain, and then got a near put that was sent 250 ms after it: 22 of 22.
With 300 ms between all sites, 12 of 46 such takes first heard `unknown`.

**Cause.** A request that stayed was as free as any other. The last call could join it to a later partner. So could the planner, once an overdue round had let go of it, and so could a higher fragment.
And the stay's length took no account of the commit that follows it.

**Fix.** A lane knows since when it has had something free, and a request knows when its timeout passed. Once it has been left waiting beyond that, it joins no step with a later partner.

| Who finds the step | What happens |
|---|---|
| The planner | It refuses the request, and plans again. |
| The last call | It finds nothing, and the request is refused. |
| A higher fragment | Its share says how long the partners had waited. If they may have come late, the share is refused and the request gets its last call. |

That also holds for a request that a short round lets go, which 0.2.0 could give to a later partner too. For one that lingers it [was undone](brief-requests-stall-priority.md). The promise no longer lets a timeout run longer.
A later partner alone does not end a stay, or near writers would starve the far one again. The stay is as long as before.

**Tests.** `LatePartnersTest`: `aTakeThatStaysInVainGetsNoLaterItem`, `aHigherFragmentBringsItNoLaterItem` and `aPutWhoseRoundFallsShortGoesToNoLaterReader` fail without the fix. The script went from 11 of 11 to 0 of 10,
and `last_call_passes_older_writer --way far` passed in three runs of three.

**Cost.** The servers share no clock, so a far partner that came less than a trip before the timeout counts as late, as it did in 0.2.0. A share is a few bytes longer for each request with a timeout.

**What is left out.**
- An end is in time if its lane has not been empty since the timeout, so the request may get a later item of a writer or buffer that had an earlier one for it. A cell has no lane, and is never late. That was a known issue, which `LatePartnersTest.norAValueThatACellGotLater` shows.
- As in 0.2.0, a request behind an unsettled one of its own client cannot be refused yet, and may be served for 300 ms more. That was a known issue too, which `LatePartnersTest.norDoesATakeBehindItsClientsEarlierOne` shows.
  An independent model tester of the core saw it in a record, and wrote `faults/faithful/queued_timeout_meets_later_partner.py`.
- After a stay in vain, a refusal whose commit takes over 300 ms is first heard as `unknown`, as is any outcome that is not saved 750 ms after the timeout.

**A failed attempt.** It barred later partners too, and also cut the stay to 650 ms less two commits. `last_call_passes_older_writer --way far` then showed one or two passes in each of three runs on overloaded cores.
The shorter stay is the likely cause, though that was not shown.
