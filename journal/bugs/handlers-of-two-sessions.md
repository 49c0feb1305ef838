# Java handlers of two sessions hung, or ran out of turn

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

**Found by** the model developer of [the fix for overlapping handlers](handlers-overlap.md), by reading. The developer of this fix found the last two cases.

| How it showed | Cause | Test in `CallersTest` |
|---|---|---|
| Handlers of two sessions that waited for `allOf` of each other's later futures hung. | Only a session's own handler counted as waiting. | `theHandlersOfTwoSessionsMayWaitForEachOthersLaterFutures` |
| A future that another session's handler joined overtook earlier ones. | A direct join by any handler sent it out of turn. | `aFutureThatAnotherSessionsHandlerJoinsKeepsItsTurn` |
| So did one for which a handler had waited with a timeout, in vain. | Nothing called that off. | `aFutureThatAHandlerHasGivenUpOnKeepsItsTurn` |
| The next handler began while one that ran out of turn was still at work. | The next turn waited only for the handler in turn. | `theNextTurnWaitsForAHandlerThatRanOutOfTurn` |

**Fix.** An answer goes out of turn only while its own session's handler waits for it, directly or through the handlers of other sessions. The search for that wait
goes on from another session's latest handler to all that that session has yet to complete. The library records direct joins itself, so those need no `Unsafe`.
The next turn waits for all handlers. `orOneForTheOtherHandlerItself` guards a case that the old rule let through.

An independent model tester of the clients found the second case too, on the code before this fix: `faults/joined_future_passes_others.py` lost 17 or 18 of 20 items.
It passes since, with a writer's futures as well.

**Cost.** A future keeps a list of its stages until its handlers have run. A handler that holds a lock while it joins another session's future hangs if that
session's running handler needs the lock, as it did in 0.2.0.

**Other clients.** Python's callbacks run on the network thread, where the library's waits raise an error. With asyncio and in TypeScript a handler awaits, and holds up no other.

**Area:** clients
