# A `jobs` or `join` that was full of bad items had good puts refused

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** the model that made the [fix which caused it](bad-puts-condemn-finished-job.md). No release had it. `faults/progress/bad_items_fill_keyed_buffer.py` shows it.

**Cause.** A forecast replaced one item of the present output, and kept its result or its partners. Those were bad too, so no forecast suited the put.

**Fix.** The items that wait at several inputs are also tried together. If a waiting item has other types than the one in the output, its unknown result and partners are taken to differ likewise.
While the producers send what they always sent, bad puts still cost nothing.

**Left open then** where only what is unknown has been mended, and the leader has never seen the expression succeed. Jobs 1, 2 and 3 have texts as results, job 4 waits, and numbers are put.
A user with a bad worker needs the results to go. One with a bad writer needs them to stay. Both send the same bytes, as [in a plain buffer](bad-item-costs-good-neighbour.md).

| Option for that | Why not |
|---|---|
| Set one output aside, to see the next result | It is the earlier bug for the second user. |
| Let one more job in | It breaks the capacity, and the same case returns if that result is bad too. |

**Test.** `BlameTest.aKeyedBufferThatIsFullOfBadItemsLetsGoodOnesIn`.
