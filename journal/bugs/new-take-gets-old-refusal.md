# A new take got an earlier session's refusal

- **Found by** an independent model tester of the clients: `faults/clients/new_take_gets_old_refusal.py`. A take without a timeout was `Refused`
  while items waited.
- **Cause.** A resumed reader repeats every take above `done`, and each kept refusal went to a new caller. Only the command line skipped
  them.
- **Fix.** [`Takers`](interrupted-take-loses-item.md) passes over refusals below `nextSeqAtOpen`, unless the session was opened with
  `startingAt`.
- **Cost.** A round trip for each such refusal, which [was a bug of its own](reopened-reader-crawls.md).
- **Test.** `test_the_refusals_of_an_earlier_session_reach_no_new_take` in the conformance suite.
