# The last call passes an older writer

**Found by** an independent model tester who tried to break [the last call](short-timeouts-across-a-cut.md), which caused it (`faults/last_call_passes_older_writer.py`).

**How it shows.** Two writers and their reader share a shard, and a broadcast crosses a cut elsewhere in the region. 13 of 60 takes went to a put with a timeout of 0, though an older put waited.

**Cause.** While a round goes alone the planner serves nobody, but an expiring request still got its last call. That took it for the oldest of all, and hid its port's other clients.

**Fix.** The last call uses true ages, and sees the port's older clients. It fires nothing if an older request's step in the fragment needs one of the same ends.

**Test.** `ChurnTest.aBriefPutPassesNoOlderWriterWhileARoundGoesAlone` fails without the fix, with the writers on two ports and on one.

**Cost.** Such a request is refused even if the partner has room for both.

**Still open** (`--way far`). If every take has a timeout of 0, a patient writer at another site gets none of them while a near writer goes on: 0 of 64.
The manual had been given a sentence that allowed this. It narrowed the promise of order, and is deleted. No fix was built, since each of these breaks something else:

| Design | Why not |
|---|---|
| Hold the take for the far writer | A timeout of 0 means at once, and the step needs a round trip. |
| Refuse the take while the far writer is older | That was the behaviour before the last call. The far writer still gets nothing, and nor does anybody else. |
| Lend the far put to the reader's shard before a take comes | It might work, but is a new protocol: the put could not be refused or used elsewhere while that shard is away. |
