# Bad puts cost good results, because of a field that nothing read

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of connectors (`other_job_type_condemns_results`). [Another fix](bad-items-fill-keyed-buffer.md) had caused it.

**Cause.** A waiting job had a text in a field where earlier ones had numbers. The forecast then made a text of every number in the result, which suited the bad puts.

**Fix.** A result or partner is taken to differ only at the same place as the item.

**Cost.** If the mended field has another name in the result, good puts are refused, as when only the worker is mended.

**Test.** `BlameTest.anotherTypeInAnotherFieldSaysNothingOfAResult`.

**What remains.** [That cost](bad-records-fill-jobs.md), and [bare jobs of another type](text-id-condemns-results.md). A model that did not write the fix found, by reading, that each has a twin with the opposite verdict.
