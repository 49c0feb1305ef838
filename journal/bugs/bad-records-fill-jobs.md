# A `jobs` that is full of bad records has good puts refused

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of [the fix that caused it](other-job-type-condemns-results.md). Jobs `{"n": "1"}` have texts as results, `{"n": 3}` waits to enter, and numbers are refused beside those results.

**Cause.** A result is forecast to change its type only where its job does, and a bare result has no field `n`.

**No forecast is right for both.** With texts and numbers swapped, this is `BlameTest.anotherTypeInAnotherFieldSaysNothingOfAResult`, whose result must stay.

| Option, judged by reasoning | Why not |
|---|---|
| Undo that fix | The old bug was worse. Any field of any job could move acknowledged results to the dead letters. Here nothing moves, and each writer hears the cause. |
| Retype a result if its job has nothing of that type left | It fails that test. |
| Work the waiting job beyond the capacity | It alone would tell, but the connector does not allow that step. |

**Test.** `bad_records_fill_jobs`, which was expected to fail.
