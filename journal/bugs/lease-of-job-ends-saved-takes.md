# The end of a job's lease withdraws saved takes

- **Found by** mixed seeds 1301749 and 1302329: a saved take left the log, though its client had given no cause. No release has the bug.
- **Cause.** The rule against [a silent worker](../workers.md#a-silent-worker) spared saved takes only if their client had a stream. A named client that used HTTP, or had lost its stream, lost them when a job that it had read expired.
- **Fix.** The rule spares all saved takes of a named client.
- **Failed attempt.** The rule had the port wait for the repeat. That wait ends after 10 s, whatever the take's timeout, and no take can complete during it.
- **Cost.** A frozen named worker at such a port costs a job a try for each take, as in 0.4.0 (`silent_http_worker_uses_up_tries --way saved`).
- **Tests.** Both seeds, in `SimulationTest`.

[Confirmed retries](../confirmed-retries.md) have since replaced this rule, and end the cases that it left open. `SilentWorkerTest` tests those.
