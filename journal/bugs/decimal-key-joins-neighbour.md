# Decimal key joins neighbour

**Found by** an independent model tester of limits, with `faults/faithful/decimal_key_joins_neighbour.py`. A key from 2^53 on that was written with `.0` or an exponent joined another id's group.

**Cause.** `Keys` went back to the item's digits only from 2^63 on.

**Fix.** It does so from 2^53 on. Groups that are already open keep their rounded keys.

**Test.** `KeysTest`.
