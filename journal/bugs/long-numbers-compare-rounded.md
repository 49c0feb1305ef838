# Long numbers were compared after rounding

**Found by** a model that worked on [long keys](long-numbers-share-key.md), with `faults/faithful/long_numbers_compare_rounded.py`. A filter for `value.a == value.b` passed 2^70 and 2^70 + 1.

**Cause.** The parser made a double of each number that was no 64-bit integer. Only keys looked up the digits, and only from 2^53 on.

**Fix.** Such a double [keeps its digits](../long-numbers.md).

**Test.** `CoherenceTest`, and `LongNumbersTest` for `verify`.
