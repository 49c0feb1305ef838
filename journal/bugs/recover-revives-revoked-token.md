# `recover` revives a revoked token

A model that tested 0.6.0 found it. The catalog went on from a server that had been down during the revocation, and the token worked again with no word of that.

It is the mistake of [`restore`](restore-revives-revoked-token.md), and `recover` now applies the same record whenever it may restart the catalog. `recover_revives_revoked_token` shows it.
