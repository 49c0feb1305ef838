# Good puts before a bad value were reported as rejected

- **Found by** an independent model tester of the clients: `faults/all_or_nothing/earlier_puts_reported_rejected.py`. All of 21 pipelined puts threw
  `BAD_REQUEST`, and the first ten happened.
- **Cause.** The rejection came before the earlier puts had committed, and ended the session with that error for every unsettled put.
- **Fix.** A rejection with later puts outstanding only stops new calls. Earlier puts settle as usual, through failovers too, and the
  session ends once all have settled and `done` is saved.
- **Cost.** None.
- **Test.** `test_a_bad_value_fails_only_itself_and_later_puts` in the conformance suite.
