# A restore revives a revoked token

A model that sorted the known bugs of 0.6.0 found it, where the manual admitted it. A token that was revoked after the backup worked again, and `restore` said nothing.

Only the cluster knew of a revocation. `credentials revoke` now also records it in the authority's folder. `restore` applies that record before it sends anything, and both it and `adopt` say if they have none.
`adopt` can apply it only once the cluster serves, so such a token works for the moment between two of its calls.

`restore_revives_revoked_token` shows it, and is a guard. It no longer accepts a mere warning.
