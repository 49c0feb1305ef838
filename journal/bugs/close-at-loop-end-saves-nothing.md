# An asyncio `close` saved nothing while its loop shut down

- **Found by** an independent model tester of the clients: `faults/clients/close_at_loop_end_saves_nothing.py`. On a healthy cluster `close` took 5 s,
  and acknowledged items came again.
- **Cause.** `asyncio.run` had cancelled the tasks of the session's stream, and the link kept the dead stream as its current one.
- **Fix and cost.** Those of [the hang after a loop's end](python-hangs-after-its-loop.md). A `close` also goes on if its caller is cancelled.
- **Test.** `test_a_worker_that_is_cancelled_as_its_loop_ends_saves_done` in `clients/conformance/test_asyncio.py`.
