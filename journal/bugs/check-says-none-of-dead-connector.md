# `check` proved a connector free of deadlock in which nothing could fire

- **Found by** an independent model tester of the language, with `faults/operations/check_says_none_of_dead_connector.py`.
- **How it showed.** The verdict was `none` for a filter that asks for a field which the transformer before it never gives, and for a
  deadlocked connector with a spout whose items go nowhere.
- **Cause.** `Certainty` tried an unknown item for puts, and took it that some item makes every expression succeed. It also counted steps
  that have no effect, which are never run.
- **Fix.** Only real sample items prove that a put can fire, and samples now include lists, times and durations where an expression needs
  them. A step counts only if it surely has an effect. Two like cases are now undecided too: a low input whose high input a spout may feed,
  and a rule that computes with a put and a cell of unknown content.
- **Cost.** Some connectors that were `none` are `undecided`, which does not stop a deploy. One whose only steps have no effect is now
  `proven`, and needs `--force`.
- **Tests.** `DeadlocksTest.onlyStepsThatAreRunRuleOutADeadlock`. `DeadlockAgreementTest` now counts a state as stuck if no step with an effect exists.
