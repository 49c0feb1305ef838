# A silent worker on another shard uses up tries

- **Found by** the model that wrote [the rule for a job's holder](../workers.md#a-silent-worker). A frozen HTTP worker with three takes got all three attempts.
- **Cause.** The buffer did not know the client, and the port did not know of the lease.
- **Fix.** Before it offers the job again, the buffer sends the step's id along the region's tree (`EndedLeases`, from level 2 on). Each client's lane remembers its latest steps across a cut.
- **Not chosen.** To look the step up in the kept outcomes would cost no memory, but misses a client that has said `done`.
- **Cost.** 256 to 512 bytes for a reader across a cut, and up to 16 KiB for one with thousands of takes waiting.
- **Left.** A lane keeps at least 32 steps, and two more for each waiting take, up to 2,048. A job that its worker got before those costs a second try. So can one whose next step overtakes the message, three or more cuts away.
- **Tests.** `silent_http_worker_uses_up_tries --way far` and `SilentWorkerTest.alsoAtAPortOnAnotherShard`.

[Confirmed retries](../confirmed-retries.md) have since replaced this rule, and end the cases that it left open. `SilentWorkerTest` tests those.
