# A cancelled take put items out of order

**Found by** an independent model tester of the clients (`faults/clients/cancelled_take_reorders_items.py`).

**How it showed.** Of three takes, the second was cancelled when its item had come but had not been heard. Callers got items 1, 3 and 2, in Java and Python.

**Cause.** The item went to the next caller that had none, past those that had been given later ones.

**Fix.** A caller claims its item as it hears it. Until then a cancel moves the later items up by one. A TypeScript take cannot be cancelled alone.

**Cost.** The session's lock is taken once more for each such take.

**Tests.** `CallersTest.laterItemsMoveUpWhenATakeIsCancelledThatHasItsItem`, and its like in `test_asyncio.py`.
