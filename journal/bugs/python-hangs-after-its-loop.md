# A Python program hung after its event loop had ended

- **Found by** an independent model tester, in a run of `.ci/run` that stood still for 13 minutes. `faults/clients/python_hangs_after_its_loop.py`
  showed it in 5 of 6 programs.
- **Cause.** The asyncio client ran gRPC on the caller's loop. gRPC's thread writes a byte to a socket pair for each completion, and only a
  running loop reads them. Completions that came after the loop's end filled the socket, and the finalizer of gRPC's last object then joined
  the blocked thread.
- **Fix.** Both forms run on the library's own lasting loop, and an asyncio session hands its answers to the caller's loop in batches. gRPC is
  kept initialised, so no finalizer joins its thread.
- **Cost.** One hop between threads for each batch of answers. A program that uses `grpc.aio` itself now has two loops in gRPC, which works
  but logs `BlockingIOError`. A `token` function runs on the library's thread.
- **Test.** `test_a_process_outlives_a_loop_that_had_many_sessions` in `clients/conformance/test_asyncio.py`, which now also leaves a
  connection unclosed.
- **Failed attempt.** 27ca915 had `close` wait for its calls. That mended one way to a late completion, and left the others.
