# A restored shard left its neighbours stuck, while `status` was healthy

**Found by** a model developer reading the code, after a tester had seen it once (see `faults/operations/undeploy_refused_after_recover.py`).

**How it showed.** After a shard was put back from a backup, cut connectors were stuck. The causes below were read from the code.

**Cause.** The halves no longer agreed on which items had been saved, and nothing said so. Also, a link ignored every frame from a term before
the latest that it had seen, so a neighbour that ran on would not have heard the restored shard for any connector.

**Fix.** The writing half notices credit that does not fit its items. `status` then names the connector, and `undeploy --force` gets past it.
A link accepts an earlier term once the later one has been silent for 5 s, which is no more than making the link anew.

**Not checked.** `status` does not name a connector whose cut is a wire, which breaks no promise: [none covers](../../docs/promises.md#what-is-not-promised) a shard of which two copies lose data.
In the simulator, with either shard of a cut `sync` put back to each millisecond of a step, that step could be left half done, and a later step of new clients always completed.

**Tests.** `RestoreTest.aBufferOfWhichOneHalfIsOldIsNamedAndCanBeDeployedAgain` and `LinksTest`.

**Since 0.4.0** a neighbour's word [stops the shard](../neighbours-as-evidence.md), also at a cut wire, and after `recover` the buffer goes on.
