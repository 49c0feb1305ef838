# Bad puts cost a good result if a job of another type waits

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of [a neighbouring fix](other-job-type-condemns-results.md). A full `jobs` has numbers as ids and as results, and the id `"A-7004"` waits. Puts of texts make a result a dead letter.

**Cause.** The waiting job's result is forecast to be a text too, which would suit those puts.

**No forecast is right for both.** With texts and numbers swapped, this is `bad_items_fill_keyed_buffer --bad jobs`, whose results must go. Without the forecast, [that wedge](bad-items-fill-keyed-buffer.md) would return.
The letter is the lesser harm, since `dead retry` returns it.

**Test.** `text_id_condemns_results`, which was expected to fail.
