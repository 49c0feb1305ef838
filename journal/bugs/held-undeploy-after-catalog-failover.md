# A held `undeploy` acted after a failover of the catalog

**Found by** an independent model tester who tried to break [the first fix](late-undeploy-drops-items.md) (`faults/operations/held_undeploy_after_catalog_failover.py`).

**How it showed.** A paused server woke with an HTTP `undeploy --force`. The leader turned it away, the server tried again, the leader stopped, and its
successor let the call in. 20 of 20 items were lost.

**Cause.** A new leader did not know when earlier calls had come, and guessed that they were 6 s old. And the forwarding server repeated a call that had been
turned away for good.

**Fix.** Each server notes when it heard of each version of the catalog. A call had surely come by the time that its version was heard of, so a new leader
needs no guess. It uses the oldest call that it has for those that the catalog has dropped. No server repeats an overtaken call.

Two more windows of the same kind were closed. A call might be 0.5 s older than its rival, which is time enough to repeat it and deploy again. That now holds
only for calls that ask the same; others get 50 ms, for their way to the leader. And a `recover` does nothing once it is 15 s old.

**Cost.** Of two different calls about one connector that are made at once, the earlier may get 503. The commands repeat it.

**Test.** `ChangesTest.aCallThatWasHeldOnlyBrieflyStaysOutAfterAFailover`, `aHeldCallStaysOutWhenTheCatalogHasForgottenItsRival` and
`onlyCallsThatAskTheSameMayActOutOfOrder`; `RepairTest.anOperatorRecoversTheCatalogAndAShardFromTheirLastCopies`.

**Set aside.** Times of day in the catalog, since a clock that jumps must not lose items.
