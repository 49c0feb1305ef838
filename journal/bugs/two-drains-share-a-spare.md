# Two drains counted on one spare machine

- **Found by** an independent model tester of the operator's tools, from the code. Both were accepted, and one never ended.
- **Cause.** The check placed only the copies of the server that it was asked about.
- **Fix.** It places those of all draining servers together. That also refuses a drain of the spare itself.
- **Test.** `OperatorTest.twoDrainsDoNotCountOnOneSpareMachineAndAMoveKeepsNothingBeforeItEnds`.

**Area:** operations
