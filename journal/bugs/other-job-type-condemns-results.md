# Bad puts cost good results, because of a field that nothing read

**Found by** an independent model tester of connectors (`other_job_type_condemns_results`). [Another fix](bad-items-fill-keyed-buffer.md) had caused it.

**Cause.** A waiting job had a text in a field where earlier ones had numbers. The forecast then made a text of every number in the result, which suited the bad puts.

**Fix.** A result or partner is taken to differ only at the same place as the item.

**Cost.** If the mended field has another name in the result, good puts are refused, as when only the worker is mended.

**Test.** `BlameTest.anotherTypeInAnotherFieldSaysNothingOfAResult`.

**What remains.** An independent model tester of this fix showed both sides. `bad_records_fill_jobs` is that cost, which this fix caused. In `text_id_condemns_results`, jobs and results are bare values, so the place is the same and a good result still goes.
No forecast from types gets both right: only working the waiting job would tell, and the buffer has no place for it. The fix stays, since before it any field of any job could cost good results.

**Checked** by a model that did not write it, by reading. The conclusion holds, but those two scripts do not show it: their inputs differ, and matching a bare result to a job's changed field would pass the first.
Each has a twin of its own. `text_id_condemns_results` is `bad_items_fill_keyed_buffer --bad jobs` with texts and numbers swapped, and the opposite verdict. With its ids in records, it is the twin of `bad_records_fill_jobs`.
Working the waiting job would give out a put that has not completed. No full fix is left. [Logging the expression's last success](bad-item-costs-good-neighbour.md) would narrow both
for a connector that has once worked, which neither script's has.
