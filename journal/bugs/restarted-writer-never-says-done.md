# A writer that opened with 65,536 kept outcomes hung

- **Found by** an independent model tester of the clients: `faults/clients/restarted_writer_never_says_done.py`. Its first put was answered
  `TOO_MANY`, and retried for ever.
- **Cause.** A session said `done` only after its own first put had settled.
- **Fix.** A writer's first put carries `done` for the earlier sessions' outcomes, as the manual says.
- **Cost.** None.
- **Test.** `test_a_writer_releases_earlier_outcomes_before_its_first_put_settles` in the conformance suite.
