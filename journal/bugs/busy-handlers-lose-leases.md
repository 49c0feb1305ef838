# Busy handlers lost their leases

- **Found by** a model tester of 0.5.0. Python handlers that computed ran twice, or their jobs failed.
- **Cause.** Renewals needed the interpreter's lock. In asyncio and TypeScript they needed the handlers' event loop.
- **Fix.** [A keeper](../confirmed-retries.md#renewals-and-the-users-code) in a process or thread of its own takes, renews and reports.
- **Tests.** `busy_python_handlers_lose_leases`; `test_renews_while_a_handler_keeps_the_process_busy` in each library.
