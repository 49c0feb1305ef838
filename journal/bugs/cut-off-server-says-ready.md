# A drained server that was cut off said that it was ready

- **Found by** an independent model tester of the operator's tools. `/readyz` was 200 after 14 s, and puts there ended `unknown`.
- **Cause.** Readiness asked only about the shards that the server held, and it held none.
- **Fix.** Once its heartbeats have failed for 3 s, such a server asks for the leaders of up to four shards, and is not ready while none answers.
  Requiring the catalog's leader would have been simpler, but steps do not need it, and its loss would then have taken those servers out of service.
- **Cost.** While the catalog has no leader, each server without copies dials the copies of one shard.
- **Test.** `OperatorTest.aServerWithoutCopiesIsNotReadyWhileItHearsNoLeader`.

**Area:** operations
