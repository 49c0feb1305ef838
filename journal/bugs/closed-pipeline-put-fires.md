# A put fired after its client had closed a long pipeline

**Found by** an independent model tester of the clients (`faults/delayed_or_refused/closed_pipeline_put_fires.py`).

**How it showed.** A client pipelined 2,000 HTTP puts at a `sync`, and closed. The first fired 3 s later.

**Cause.** The server stops reading at 32 requests. The close then waits behind the rest, in the client's own system.

**Fix.** While it does not read and the first request waits, the server writes `100 Continue` each second, which HTTP lets it do. A closed socket answers with a reset.

**What stays.** Such a close is noticed up to 2 s late.

**Set aside.** Reading on and turning the rest down, which would fail a pipeline that only waits for room in a buffer.

**Test.** `ForwardingTest.aCloseBehindALongPipelineWithdrawsItsFirstRequest`.
