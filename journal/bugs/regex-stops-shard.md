# A pattern in an item failed the engine

- **Found by** a model's review of our assumptions about libraries, with `faults/isolation/regex_stops_shard.py`.
- **How it showed.** `value.text.matches(value.pattern)` with 800 nested groups cost the shard its leader.
- **Cause.** RE2J simplifies a pattern by recursion, before CEL checks its size.
- **Fix.** Expressions are compiled on the large stack of [deep-item-stops-shard.md](deep-item-stops-shard.md), and those with a pattern
  that is not constant are evaluated there. The pattern then fails by its size, like any other.
- **Cost.** Two switches of thread for each evaluation with such a pattern.
- **Test.** `EvaluationLimitsTest.aDeepPatternFailsOnlyItsExpression`.
