# A mended server stayed slow without end

**Found by** an independent model tester of recent fixes.

**How it showed.** A server was hidden from clients until it was demoted. Those that had missed it left, the way was mended, and it led nothing from then on.

**Cause.** It [awaited a visit](hidden-server-leads-again.md) while any peer had a direct client. But a plain stream may ignore `next_leader`, a peer of 0.4.0 invites nobody, and a library does not dial if it has an idle connection, even a dead one.

**Fix.** The wait and its invitations are undone, so a calm minute restores it again. The older bug is open again, and costs only seconds. A bounded wait was rejected on paper: it would only put off the same trial.

**Test.** `JudgeTest.itReturnsAfterAMinuteThoughNoClientOfItsPeersVisits`, and `mended_server_stays_slow`.
