# `close` returned normally with `done` unsaved

- **Found by** an independent model tester of the clients: `faults/exactly_once/close_returns_before_done_is_saved.py`. In an outage it returned after 5
  s, and the acknowledged item came again.
- **Cause.** Every end of a session completed `close` alike.
- **Fix.** `close` throws `CLOSED`, once, if the session of a durable name has ended with `done` unsaved, whatever ended it. Closing a
  connection closes all its sessions and sockets first.
- **Cost.** Programs see a new error from `close`.
- **Test.** `test_close_says_that_it_could_not_save_done` in the conformance suite.
