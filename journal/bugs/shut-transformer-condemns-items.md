# A transformer on a shut branch condemned items

**Found by** an independent model tester of the language (`faults/faithful/shut_transformer_condemns_items.py`).

**How it showed.** Behind a router or a `lossy`, a transformer whose output nobody read made dead letters of all items that lacked its field,
although they had an open way.

**Cause.** A failed transformer was treated like a failed filter, which may pass or drop. So its flow counted as complete without its output.

**Fix.** Once an expression has failed, a transformer passes its unknown result on. The deadlock analysis still lets an *unknown* item stop at a
transformer, which only adds states to its search.

**Tests.** `AutomatonTest.aTransformerWhoseOutputIsShutCondemnsNothing`, and the readiness check in `AgreementTest`.
`AutomatonTest.aFailingExpressionRefusesAPut` had asserted a refusal behind a `lossy` with no take, against docs/semantics.md. It now asserts
that the item is lost without a take, and refused with one.
