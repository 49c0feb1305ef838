# Renewals from another shard starved `work`

**Found by** an independent model tester of keyed buffers (`faults/progress/renewals_starve_work.py`).

**How it showed.** With `result` 30 ms from its `jobs` and 58 renewals a second, a take of a waiting job ended as `unknown` after 5 s.

**Cause.** A result that is undecided here may have been acknowledged elsewhere, and may free an older job. So `work` waits while there is one. Rounds at `result` overlap, and nothing made them pause.

**Fix.** Two rules.

- A renewal frees no job, so `work` does not wait for it. A cut-off site with only renewals in doubt therefore stops no take. Where both ends are in one region it still waits, since leases end only while one of the two has no round.
- The two ends take turns (`RightOfWay`). Once a step waits for `work`, no further result is admitted until those under way are decided and `work`'s region has run. A round that is overdue, or whose coordinator is out of reach, holds back no other result.

| Weighed, and not built | Why |
|---|---|
| Only the first rule | Errors, values and past tickets would still starve `work`. |
| Hold results back until the take has fired | A step that takes a job and answers it needs both ends, and would wait for itself. |
| Wait only for the results that were undecided when the take came | Another end of the step may order it after a later result. Holding back can only cost time. |

**Cost.** A far result can wait one more round trip when a take comes.

**Test.** `BusyResultsTest`, over seven placements, with both ends in one region and in two.
