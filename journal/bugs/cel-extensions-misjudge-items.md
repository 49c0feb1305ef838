# Cel extensions misjudge items

**Found by** an independent model tester of keyed buffers, with `faults/faithful/cel_extensions_misjudge_items.py`. Equality of optionals, `indexOf`, `sort`, `sortBy`, `math.trunc` and `math.round` gave wrong results.

**Cause.** `Operators.equal` did not look into optionals, and the library's other functions depart from CEL.

**Fix.** `Extensions` replaces them, with the equality of `==` and the order of `<`. The same search found that `math.greatest`, `math.least` and `distinct` rounded large ints, that the largest int was less than its own uint, and that `join` wrote a null as `NULL_VALUE`. The checker in `verify` has its own versions.

**Test.** `ExtensionsTest`, and `CoherenceTest`, which asks about pairs of numbers in every way.
