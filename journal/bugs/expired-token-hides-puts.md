# An expired token hid puts that had happened

- **Found by** an independent model tester of the clients: `faults/exactly_once/expired_token_hides_puts.py`. `put` exited with 1, and hundreds more
  lines than it reported were in the buffer.
- **Cause.** The error that ended a session went to each unanswered operation as if it were that operation's rejection.
- **Fix.** In all three clients, an operation that was ever sent fails with `CLOSED`, whose message has the cause, unless the session's own
  code already means doubt. The command line reports those as unknown, with the command that repeats them.
- **Cost.** A waiting operation that a token or an undeploy ends now throws `CLOSED`, and a command exits with 3.
- **Test.** `test_a_put_that_was_sent_is_in_doubt_when_its_token_ends` in the conformance suite. The test of a token supplier had required
  the false `UNAUTHENTICATED` of a put that was sent; it now requires it of the next put.
