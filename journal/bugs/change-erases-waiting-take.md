# A change that brought a `lossy` or a priority passed over waiting requests

**Found by** an independent model tester of the core (`faults/delayed_or_refused/change_erases_waiting_take.py`).

**How it showed.** A stuck broadcast got a `lossy` before each subscriber. The waiting put was acknowledged, and readers that had waited for seconds never got its item.

**Cause.** Only ports at which the old connector could take an absence for a reason had their requests in the log. The freeze ended all others, so the new connector began with empty ports, and the repeats raced.

**Fix.** The order to freeze names the ports that the new connector saves. The old part first writes what waits there, a record's worth at a time, and the change hands that on like any saved request.

**A bug of the fix.** After a refused change the saved requests stayed in the log of a port that saves none, and a take outlived its leader and its client (`faults/all_or_nothing/refused_change_keeps_take.py`, by another independent
model tester). They are now taken out when the part runs again. At first only the leader that had saved them did so, and a third tester showed the take swallow an item after a failover
(`faults/all_or_nothing/failover_in_refused_change_keeps_take.py`). The order that calls off a change now takes out all requests at such ports.

**Cost.** Such a change writes the waiting puts to the log before it stops the connector.

**Tests.** `DeployTest.aLossyThatAChangeBringsSparesTheTakeThatWaited` and `DurableWaitingTest.aPortThatSavesForItsSuccessor…`.

**Replaced in 0.4.0**, with its tests: [a change keeps its ports open](../change-keeps-ports-open.md).
