# `close` in a signal handler hung the blocking Python client

- **Found by** an independent model tester of the clients: `faults/clients/python_close_in_signal_hangs.py`. It happened for about one signal in
  five on a busy port.
- **Cause.** The handler waited for the network thread, which needed a lock that the interrupted code held.
- **Fix.** The client has one lock, and its waiters hold no other. If `close` finds that its thread holds that lock, it hands the closing to
  a thread that the process waits for before it exits.
- **Cost.** Such a `close` returns before `done` is saved.
- **Test.** `test_a_signal_handler_may_close_a_blocking_reader` in the conformance suite.
