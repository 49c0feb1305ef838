# A change delivered an item that no form of the connector would deliver

**Found by** an independent model tester of the core (`faults/faithful/expression_behind_second_buffer.py`). Release 0.2.0 has it too.

**How it showed.** A transformer behind a queue failed on a held item, which stopped the step for both readers. A change added that transformer beside the way in, and moved the first behind a buffer of its own. The other reader then got the item.

**Cause.** `Hurdles` counted an expression as still ahead wherever it lay downstream. Behind a further buffer it no longer stops the item's step.

**Fix.** A holder also has the expressions of the step in which its items leave. One that leaves that set counts as eased. `Pasts` asks about that even when the way out is otherwise the same.

**Failed attempt.** The first left a cell's own rules out of that step, and refused edits of a threshold.

**Cost.** Such changes are refused until the buffer is empty.

**Test.** `InheritanceTest.anExpressionThatMovesBehindASecondBufferNoLongerStopsTheItems`.
