# A forgotten name needed no `--reuse` if it gained or lost partitions

- **Found by** a model that tested 0.6.0, with `faults/exactly_once/forgotten_name_returns_in_partitions.py`.
- **How it showed.** After `undeploy --forget`, the deploy succeeded, and the repeat of an import delivered its lines again.
- **Cause.** Each row was forgotten and admitted under its own name, `q` or `q@0`.
- **Fix.** A deploy that starts a name afresh, or divides it anew, asks for the name and all its possible partitions.
- **Cost.** Up to 1,025 hashes in such a deploy, once any name has been forgotten.
- **Test.** `PruningTest.aForgottenNameNeedsReuseHoweverItIsDivided`.
