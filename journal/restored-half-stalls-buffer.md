# A restored shard left its neighbours stuck, while `status` was healthy

**Found by** a model developer reading the code, after a tester had seen it once (see `faults/undeploy_refused_after_recover.py`).

**How it showed.** After a shard was put back from a backup, cut connectors were stuck. The causes below were read from the code.

**Cause.** The halves no longer agreed on which items had been saved, and nothing said so. Also, a link ignored every frame from a term before
the latest that it had seen, so a neighbour that ran on would not have heard the restored shard for any connector.

**Fix.** The writing half notices credit that does not fit its items. `status` then names the connector, and `undeploy --force` gets past it.
A link accepts an earlier term once the later one has been silent for 5 s, which is no more than making the link anew.

**Still open.** A step that was in doubt across a cut wire when the backup was taken is not checked in this way.

**Tests.** `RestoreTest.aBufferOfWhichOneHalfIsOldIsNamedAndCanBeDeployedAgain` and `LinksTest`.
