# `undeploy --force` was refused while a step stayed in doubt

**Found by** reading the code, after the fixes for [lost parts](undeploy-refused-after-recover.md) and [large connectors](large-connector-kills-servers.md).

**How it showed.** A part that does not fit its heap answers no neighbour, and a restored one may be asked about a term that it never had. Such steps never finished,
so the undeploy that the servers asked for was refused each time.

**Cause.** Only the commit protocol could end a step, and it needs every part to run. Discarding the parts instead would have acknowledged a put whose take got 404.

**Fix.** A frozen part commits nothing more, and keeps each commit until all participants have saved it. So after 10 s the catalog's leader collects the commits, with the copies
of shares that were voted for early, and hands them to every part (`Verdicts`). This needs only the stored state. A part keeps its commits until all have concluded,
so a new leader of the catalog can do it again. Kept takes now survive unless buffers or cells held items.

**Cost.** Two more calls to each shard in a forced undeploy that drops anything, and a new stage in the catalog. If the deciding shard has lost a commit with all its copies,
the step counts as aborted, as it would in the protocol.

**Tests.** `ConclusionTest` cuts off each shard, or puts it to sleep, at every moment of four steps, and compares the ports' outcomes. It fails without the commits, and without
the copies. `ChangeUnderFaultsTest.forceEndsAConnectorThatCannotDrain`.

**Area:** operations
