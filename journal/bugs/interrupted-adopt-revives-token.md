# An interrupted `adopt` or `recover` left a revoked token working

- **Found by** a model that read the commands, and shown with `interrupted_adopt_revives_token`.
- **How it showed.** The command was killed once a server had begun. The cluster went on from the earlier state, and the token's puts completed. A second `adopt` was refused, and applied nothing.
- **Cause.** The command applied the operator's record only after its answer, since a revocation needed the catalog. So the token also worked for a moment when nothing was interrupted.
- **Fix.** It first tells the servers in reach, which refuse those tokens at once. Each has the catalog revoke them whenever that lacks one (`HeldRevocations`).
- **What is left.** They hold them in memory. If all restart before the catalog runs, run the command again, which now applies the record even if it has nothing else to do.
- **Tests.** The script, in both ways, and `RevocationsTest`.
