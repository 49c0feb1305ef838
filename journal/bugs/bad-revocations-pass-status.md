# `status` passed a faulty `revoked.txt`

**Found by** an independent model tester of the operator's tools.

**How it showed.** The manual says to change one server's file and check it with `status`. With all servers in `TIDELOCK_CLUSTER`, that said Healthy, so an operator would have copied the file to all.
The server gave every token 503 while its `/readyz` was 200, and `put` blamed a shard without a leader.

**Cause.** The command goes on to the next server at a 503, and a server told nobody else of the fault. A stream that cannot be served for now gets an empty redirect, which clients read as "no leader".

**Fix.** A server's survey carries the fault. `status` shows it in the rows of the catalog and of the shards that the server leads, since earlier commands reject new fields. `/readyz` says 503.
The three clients name the server that gave an empty redirect, and point to `status`.

**Tests.** `CredentialsTest.noTokenWorksWhile…`; `faults/security/bad_revocations_pass_status.py`.

**Cost.** `/readyz` and `status` may read the file, at most once a second. Those shards count as under-replicated, though their copies are whole.
