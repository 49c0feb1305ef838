# A revoked token went on taking items

**Found by** an independent model tester of 0.4.0. A waiting HTTP batch got 50 of 50 items that were put 5 s after its token was revoked. So did a silent stream.

**Cause.** Tokens were checked only when the client sent something.

**Fix.** `GrantWatch` checks the token of every open port stream and waiting HTTP port request every 0.4 s, and the list is at most 0.25 s old. An HTTP answer is checked again before it leaves. It becomes `unknown`, since a 401 would deny what has fired. The cost is a timer for each, with credentials only. The Kubernetes manifest now mounts `revoked.txt`, and uses `OnDelete`; neither was run on Kubernetes.

**Dropped attempt.** The first version withdrew saved requests at an expiry too. A `lossy` could then drop items while a client reconnects with its next token. So at first only revocation withdrew them.

**Second fix.** A saved request could still fire after its token's expiry, or after a revocation if its connection had broken (`saved_put_outlives_token.py`). The log now names the token,
and the leader withdraws its requests. After an expiry [the client is awaited](../awaited-clients.md), so nothing is dropped meanwhile.

**Tests.** `CredentialsTest.aWaitingTakeEndsWithItsToken` and `SentAwayTest`.
