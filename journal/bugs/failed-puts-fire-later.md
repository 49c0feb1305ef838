# Puts that had failed behind a rejected value fired later

- **Found by** an independent model tester of the clients: `faults/all_or_nothing/failed_puts_fire_later.py`. At an input that saves requests, they fired
  once another session used the free `seq`.
- **Cause.** The session ended by cancelling its stream, which leaves saved requests waiting.
- **Fix.** Each later put that was sent goes again with no time left, and fails only when the cluster answers that it has let go of it. A
  `cancel` would also have refused the good puts before the bad value.
- **Cost.** Those values travel once more.
- **Test.** The script shows it at a high input. `test_a_bad_value_fails_only_itself_and_later_puts` in the conformance suite fills the gap
  at a plain one.
