# Java handlers hung on each other's stages

**Since then:** [Plain futures](../plain-futures.md) have replaced these rules, and the script passes with `--late` too.

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

**Found by** an independent model tester of [the fix for two sessions' handlers](handlers-of-two-sessions.md), which caused the second.

| How it showed | Cause | Fix | Test in `CallersTest` |
|---|---|---|---|
| A handler waited for `allOf` of two later takes, and the first of those had a handler that waited for it (`faults/clients/handler_waits_for_waiting_handler.py`). | The search for a wait went on only from a session's latest handler. | Any handler holds up the stages of its own answer. | `aHandlerOutOfTurnMayWaitForTheOneThatWaitsForItsBatch` |
| A reader's handler waited for a stage after `allOf` of two puts, and that stage joined the reader's next take (`faults/clients/handlers_wait_through_all_of_stage.py`). | The stage is a plain future, and the JDK undoes the link to it before running it. | While a handler waits for a future that is not the library's, each answer notes what depends on it before it completes. | `orForAStageThatFollowsACombination` |

**Cost.** During such a wait, an answer reads up to 128 links with `Unsafe`. A stage that already runs on another thread also counts as held up by its answer's handler.

**Left open then** (`handlers_wait_through_all_of_stage --late`). If the stage after `allOf` begins before the other handler waits, nothing has noted the link. Release 0.2.0 hangs there too when the script is run against it, and also without `--late`.
Attaching either handler with an `Async` method avoids it. Of two ways to close the rest, the first was tried and not kept:

| Way | Why not |
|---|---|
| Note the links before every answer. | The script then passes. But every answer with a dependant pays for the walk, and a program that only joins an `allOf` printed the JVM's warning about `Unsafe`, which it does not today. |
| Let another session's join go out of turn if the future's own handler waits for any plain future. | That future may be a slow lookup, and handlers would then [overlap](handlers-overlap.md). A hang is the lesser harm. |
