# `describe` showed a connector that had been undeployed

**Found by** `faults/exactly_once/replayed_requests_act.py`, once: after its undeploy, the operator found a connector. A late deploy was suspected, but no replay had got an answer that showed one.

**Cause.** A server that could not refresh its view of the catalog answered from that view, and from the definition that it had cached. `faults/operations/describe_shows_undeployed_connector.py` shows that with a cut.
The failed run kept no server logs, so this is its likely cause, and not a proven one.

**Fix.** If no shard reports an end of the deployment, the catalog must confirm it. Asking the catalog every time would take the console's picture from a connector that runs on while the catalog is away.

**Test.** `CatalogFaultTest.aServerThatReachesNobodyDoesNotDescribeFromMemory`.

**Undone.** With that 503 the console could not draw a connector whose shards are down, which is when an operator needs it. The fix and its unit test are taken
back.

**Final fix.** `describe`, `status`, `inspect` and `why` always answer, and say `unconfirmed` unless the catalog's leader has shown within a second that it still has a majority. Its mere
answer would be cheaper, but a deposed leader gives that too. The script checks all four and the commands, and the console's `failures.test.js` the page.
