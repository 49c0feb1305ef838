# In a rule, adding a duration to a time joined two strings

- **Found by** an independent model tester of the clients and connectors, with `faults/faithful/rule_arithmetic_joins_times.py`.
- **How it showed.** `b = timestamp(a) + duration("1h")` gave `"2027-01-07T10:00:00Z3600s"`, and `size(bytes(a))` counted Base64.
- **Cause.** Each operator and call of a rule was an expression of its own, and its result passed to the next as JSON.
- **Fix.** An operand that works with timestamps, durations or bytes is written into the expression that uses it (`Computation`), also when
  either is a parameter's expression. Other rules compile as before.
- **Cost.** A connector that is already deployed keeps its compiled terms until it is deployed again. A rule that relied on the string, as in
  `timestamp(a) + "!"`, needs `string(...)`.
- **Test.** `RuleSolverTest.timesAndBytesDoNotPassThroughJsonBetweenOperations`.
