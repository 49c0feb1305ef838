# A token that two servers of three had revoked still worked

**Found by** a model tester, who left one server's `revoked.txt` out.

**How it showed.** The third server took the token's puts, and `status --check` passed.

**Cause.** Each server had only its own file, and nothing compared them.

**Fix.** [Revocations are in the catalog](../credentials.md#revocations-in-the-catalog), and `status` compares what the servers refuse.

**Tests.** `RevocationsTest`, `RevokeTest` and `faults/security/revoked_token_works_at_one_server.py`.
