# Timed takes got no answer during a cut

**Found by** an independent model tester of recorded histories. Takes with 300 ms behind a folded replicator had no answer until the cut healed.

**Cause.** The home judged its own pool, and gave it a limit where it expects the number of its question. The verdict was ignored.

**Fix.** It gives that number. See [the rule](../unseen-is-not-absent.md).

**Test.** `TrueRefusalsTest.readersOfABroadcastAreAnsweredWhileItsWriterIsCutOff`.
