# A lease's end withdrew the takes of live workers

**Found by** an independent model tester of [the rule for a job's holder](../workers.md#a-silent-worker), which caused it. No release had it.

**How it showed.** A hung HTTP worker got every try beside an idle library worker. Puts with a timeout of 0 were refused beside a worker of another `jobs`. A `lossy` lost the copy of a retry.

**Cause.** If the holder was not known, all library workers were asked again. A library worker's saved takes were withdrawn too.

**Fix.** Only a known holder's unsaved takes are. That undoes part of the rule, so two cases of `SilentWorkerTest` were expected to fail. `WorkerWatch` still covers them at ordinary leases.

**Tests.** `SilentWorkerTest`; `expiry_passes_over_live_worker`, `expiry_refuses_beside_idle_worker`, `expiry_withdraws_live_saved_take`.

[Confirmed retries](../confirmed-retries.md) have since replaced this rule, and end the cases that it left open. `SilentWorkerTest` tests those.
