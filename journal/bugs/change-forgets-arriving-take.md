# A request that came during a change did not count

**Since then:** [A change keeps its ports open](../change-keeps-ports-open.md), which has ended the case of the slow client too.

**Found by** an independent model tester of the core (`faults/delayed_or_refused/change_forgets_arriving_take.py`).

**How it showed.** Readers behind a `lossy` sent their takes while the connector stood still for a change. A put came a second later, and its item was lost. A low put passed a high one in the same way, and a saved put fired although its client had closed the connection.

**Cause.** A frozen part turns requests away, and they are repeated until the connector runs. So they came back in any order, and the first to arrive found the other ports empty.

**Fix.** When a part runs again after a change, or a refused one, its ports that save requests take part in no step for 2 s (`Admin.awaitReturns`). That is longer than any client or forwarder pauses between tries.
The change ends when that time is over.

**Failed attempt.** At first only steps that rely on an absence were held. A withdrawal that had been turned away still lost its race (`--side closed`).

One second was too short. Beside a silent server, a library that has searched for 2 s tries only once a second, as a second tester showed (`faults/delayed_or_refused/silent_server_delays_return.py`).

**Set aside.** Saving the requests in the frozen part: they would come after its contents have been handed on. Waiting for the very clients that were turned away: an idle session is turned away too and never asks, and the new part may be on another shard.

At first [a failover ended the 2 s](failover-ends-return-time.md), and [`why` misnamed them](why-blames-undecided-step.md).

**What is left out.** A client that needs over 2 s to come back is treated as one whose request is still on its way, though it had reached the cluster.
That was a known issue, which `DurableWaitingTest.evenIfItsClientIsSlowToRepeatIt` shows.

**Cost.** A change of a connector with a `lossy` or a priority takes 2 s longer, in which the steps at those ports wait.

**Tests.** `DurableWaitingTest.aTakeThatAFrozenPartTurnedAwayHasTimeToComeBack`, `soHasAHighPut` and `andSoHasAWithdrawal`.

**Replaced in 0.4.0**, with its tests: [a change keeps its ports open](../change-keeps-ports-open.md).
