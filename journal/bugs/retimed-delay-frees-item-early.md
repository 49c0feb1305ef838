# A new time and another edit ended a wait early

**What was wrong.** One change shortened a delay and sent large payments elsewhere. A held large payment, which both connectors keep from the port for an hour, came in seconds.

**Cause.** New times were left out of the edit, except for a special case of two delays.

**Fix.** New times are an edit at their buffer's exit, like any other. The special case is gone, and a new time alone is still accepted outside loops.

**How it was found.** By an independent model tester of the [check of changes](../edit-zone.md). `PartwayItemsTest` and `retimed_delay_frees_item_early` show it.
