# With a token function, a busy handler loses its lease at a failover

A model that tested 0.6.0 found it, with `token_function_costs_busy_lease`, in Python and TypeScript.

**Cause.** For each new stream the keeper blocked until the program gave a token, and the program was busy.

**Fix.** The keeper uses the last token that it got, and asks for the next in the background. If that one is refused, it waits for a fresh one before it gives up.

**Test.** `test_a_busy_program_with_a_token_function_keeps_its_lease`.

**Cost.** The function is called once a second while the program has a worker.
