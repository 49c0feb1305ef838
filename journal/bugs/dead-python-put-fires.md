# The saved requests of a dead asyncio process went on waiting

- **Found by** an independent model tester of the clients: `faults/delayed_or_refused/dead_python_put_fires.py`. A put fired, or a take swallowed an item, 2 s
  after its process had ended by an exception or Ctrl-C.
- **Cause.** `asyncio.run` cancels every task as it ends, the library's too. gRPC then cancelled the stream before the socket closed, which a
  server takes for a client that will reconnect.
- **Fix and cost.** Those of [the hang after a loop's end](python-hangs-after-its-loop.md): the library has no task on the caller's loop.
- **Test.** The script, and `test_a_worker_that_is_cancelled_as_its_loop_ends_saves_done`, which fails if the end of a loop cancels a stream.
