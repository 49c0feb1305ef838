# A silent worker uses up tries

- **Found by** an independent model tester of the clients. With one of two workers frozen, 12 of 100 jobs failed, and no handler had seen them.
- **Cause.** Its takes stayed live for the 20 s of the keepalive, and got the same job again after each lease.
- **Fix.** The server [ends such a stream](../workers.md#a-silent-worker) after half a lease. That missed short leases, HTTP and reshaped jobs, so a lease that ends now also withdraws its holder's takes.
- **Tests.** `SilentWorkerTest`, `silent_worker_uses_up_tries`, `silent_http_worker_uses_up_tries`, and `test_one_that_is_frozen_costs_a_job_one_try_and_works_on_later`.

[Confirmed retries](../confirmed-retries.md) have since replaced this rule, and end the cases that it left open. `SilentWorkerTest` tests those.
