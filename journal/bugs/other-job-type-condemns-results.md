# Bad puts cost good results, because of a field that nothing read

**Found by** an independent model tester of connectors (`other_job_type_condemns_results`). [Another fix](bad-items-fill-keyed-buffer.md) had caused it.

**Cause.** A waiting job had a text in a field where earlier ones had numbers. The forecast then made a text of every number in the result, which suited the bad puts.

**Fix.** A result or partner is taken to differ only at the same place as the item.

**Cost.** If the mended field has another name in the result, good puts are refused, as when only the worker is mended.

**Test.** `BlameTest.anotherTypeInAnotherFieldSaysNothingOfAResult`.

**What remains.** An independent model tester of this fix showed both sides. `bad_records_fill_jobs` is that cost, which this fix caused. In `text_id_condemns_results`, jobs and results are bare values, so the place is the same and a good result still goes.
No forecast from types gets both right: only working the waiting job would tell, and the buffer has no place for it. The fix stays, since before it any field of any job could cost good results.
