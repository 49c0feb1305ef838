# A revoked token went on taking items

**Found by** an independent model tester of 0.4.0. A waiting HTTP batch got 50 of 50 items that were put 5 s after its token was revoked. So did a silent stream.

**Cause.** Tokens were checked only when the client sent something.

**Fix.** `GrantWatch` checks the token of every open port stream and waiting HTTP port request every 0.4 s, and the list is at most 0.25 s old. An HTTP answer is checked again before it leaves. It becomes `unknown`, since a 401 would deny what has fired. The cost is a timer for each, with credentials only. The Kubernetes manifest now mounts `revoked.txt`, and uses `OnDelete`; neither was run on Kubernetes.

**Dropped attempt.** The first version withdrew saved requests at an expiry too. A `lossy` could then drop items while a client reconnects with its next token. So only revocation withdraws them.

**Still open.** A saved request can fire after its token's expiry, or after a revocation if its connection had broken before, since the log does not name its token. Only a good token gets the outcome.

**Test.** The fault script `revoked_token_gets_new_items.py`.
