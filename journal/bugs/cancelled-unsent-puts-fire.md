# Operations that were cancelled before they were sent fired later

- **Found by** an independent model tester of the clients: `faults/clients/cancelled_unsent_puts_fire.py`. Five puts were started and cancelled
  while the servers were down, and all fired when they returned.
- **Cause.** `cancel` and `close` only left an operation no time, and a timeout of 0 fires if it can. Takes and repeats did the same.
- **Fix.** `Puts` and `Takes` have the field `cancelled`, which all three libraries set. The lane offers nothing from such a request on,
  until it has been refused in its turn. It is never saved, so no later leader offers it. A `lossy` or a low input waits for the requests
  behind it, as behind a gap. Refusing in the client was not enough: it cannot know whether a sent operation has fired.
- **Cost.** A new protocol field, which older servers ignore. A put that is submitted just before `close` used to fire if it could, and is
  now refused if it had not been sent. An operation that had reached a leader can still win the race with its cancel.
- **Test.** `test_what_is_cancelled_before_it_reaches_a_leader_is_refused_though_it_could_fire` in the conformance suite, and
  `OutcomesTest.aCancelled*`.
