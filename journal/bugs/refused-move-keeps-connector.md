# A refused move could leave its connector kept on a server

- **Found by** an independent model tester of the operator's tools, from the code.
- **Cause.** `move --to` saved `keptAt` first, and a refusal put back what it had found. After a change of the catalog's leader, the repeat found the new value.
- **Fix.** `keptAt` is saved when the move has ended, or with the new layout if the connector is gathered.
- **Cost.** A move that answers 503 and is not repeated may finish without keeping the connector there.
- **Test.** `OperatorTest.twoDrainsDoNotCountOnOneSpareMachineAndAMoveKeepsNothingBeforeItEnds`.

**Area:** all_or_nothing
