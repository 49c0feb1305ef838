# An expression for another reader moved across a held item

**Found by** the model developer of [the fix for side checks](moved-check-skips-holder.md), who left it out (`faults/faithful/moved_expression_skips_holder.py`).

**How it showed.** A queue held an item without `tonnes`. Behind it, a transformer for a second reader read that field, so the item was due for `dead-letter`. A change moved the transformer in front of the queue,
where it would have refused the put. The first reader got the item.

**Cause.** An expression that fails stops its whole step. But only those whose result is drained, dropped or joined counted for the way into a holder.

**Fix.** `Hurdles` collects every expression in the steps that bring an item to a holder. If a change adds one, no expression behind the holder may go or be edited until the held items have left.
Removing one changes nothing, and running totals are exempt, since they never leave.

**A bug of the fix.** At first those items counted as having come another way, so nothing behind them could change. An independent model tester showed that a new tenant then kept its neighbour's buffer from gaining a plain reader
(`faults/faithful/second_new_reader_is_refused.py`; `aBufferGainsReadersAndExpressionsWhenItsNeighboursDo`). They now have a mark of their own.

**Set aside.** Counting only an expression that had been behind the holder. It refuses less, but a reworded one would pass.

**Cost.** One change can no longer add a subscriber with a filter and edit an expression behind its neighbour's full buffer. Edit behind the buffer first, or take the items.

**Tests.** `InheritanceTest.anExpressionThatCanFailDoesNotMoveAcrossItemsOnItsWayToAnotherReader` and `oneThatIsBothBesideAndBehindABufferMayBeEdited`.
