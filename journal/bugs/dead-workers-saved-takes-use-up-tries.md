# A dead worker's saved takes used up a job's tries

**Found by** an independent model tester of the clients. A worker died with the leader, at a port that saves takes. A later job failed three times beside an idle worker.

**Cause.** Only a stream's server watched for a silent worker, and restored takes have no stream.

**Fix.** The engine withdraws them half a lease after one has got a job, unless the worker is back.

**Tests.** `SentAwayTest`, `dead_workers_saved_takes_use_up_tries`.

[Confirmed retries](../confirmed-retries.md) have since replaced this rule, and end the cases that it left open. `SilentWorkerTest` tests those.
