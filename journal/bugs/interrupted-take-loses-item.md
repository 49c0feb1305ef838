# An abandoned take swallowed an item

- **Found by** an independent model tester of the clients: `faults/exactly_once/interrupted_take_loses_item.py`. After an interrupt, a cancel or
  `orTimeout` of its future, or a Python signal handler that raised, the take went on and nobody heard its item. The ledger loop then
  skipped that `seq` for good.
- **Cause.** A take belonged to the caller that started it, and was handed on only after `Unknown`.
- **Fix.** `Takers`, in all three clients, separates callers from takes. An item goes to the caller that has waited longest, in any form of
  calling, and a new take starts only if there are more callers than takes. In Java one decision settles the race between an answer and a
  timeout or cancel. When a session ends, an item behind a take in doubt is no longer handed over, since the ledger loop would skip the
  earlier one.
- **Cost.** A few allocations for each take. A timed caller that relies on an abandoned take without a timeout hears `Unknown`, not
  `Refused`. A TypeScript promise that loses a `Promise.race` still gets its item, as the library cannot see that.
- **What it left.** [An interrupt in the midst of a Python call](interrupt-inside-python-call.md).
- **Test.** `test_an_abandoned_take_leaves_its_item_to_the_next` in the conformance suite, and `CallersTest`.
