# Filters misjudged a computed -0.0 or NaN

- **Found by** an independent model tester of the clients and connectors, with `faults/faithful/filter_misjudges_zero_and_nan.py`. A tester of the
  language had seen three like cases: `9007199254740993 == 9007199254740992.0`, texts ordered by UTF-16 unit, and `double("1d")`.
- **How it showed.** `-value.debt >= 0` dropped a debt of 0.0, and `0.0 / 0.0 > 1` held.
- **Cause.** The library compares an int with a double through `Double.compare`. We had worked round that only for an item's own -0.0.
- **Fix.** `Operators` replaces the mixed comparisons, equality, `in`, the order of texts and `double(string)`. `verify` has its own
  version, `Standard`, written another way.
- **Cost.** None, but that deployed expressions give the right answers from now on.
- **Tests.** `ExpressionsTest.numbersOfAllTypesLieOnOneLine` and `textsAreOrderedByCodePointAndAreNotJavaLiterals`; `ExpressionTest` in `verify`.
- **Failed attempt.** Bindings with only the overloads' ids are not found for operands without a type. They must be grouped by function.
