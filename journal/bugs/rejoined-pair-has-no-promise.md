# A crash just after the partner's return left a shard waiting for the third copy

- **Found by** an independent model checker of unreleased work, as the second form of its finding 27. The first, a crash just after a handover, was
  [mended before](crash-while-third-away.md).
- **Cause.** A copy revokes its [promise](../two-copies-serve.md) while its partner is down. After the partner's return it let the usual 0.8 s pass before the next one,
  though the third copy had not been heard in between.
- **Fix.** That wait is skipped for the last promise's partner, until another copy is heard. It only decides when a promise is made, so safety does not depend on it.
- **Cost.** None. A crash before the next heartbeat's promise is lodged still waits for the third copy.
- **Test.** `PairingTest.aPairThatOneHasJustRejoinedPromisesAgainAtOnce`, which finds no leader without the fix.

**Area:** progress
