# The console called a join's groups items

**Found by** an independent model tester of the console. A connector that held 18 items read 15.

**Cause.** A `join` reports its places in use, which are groups.

**Fix.** `status` marks such a buffer with `groups`, and the total then says "items and groups". Counting their items was not built: a late group is stored as one value, so its items are not known without reading it.

**Test.** `truth.test.js`. Its expected failure had asked for the number of items, and now asks for the number and name of the groups.

**Area:** operations
