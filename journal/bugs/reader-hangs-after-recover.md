# After a `recover` that lost steps, an open reader waits for ever

A model that tested the work on 0.7.0 found it, with `reader_hangs_after_recover`.

**Cause.** The reader's next take lay behind numbers that the port no longer had. Only a `done` past them showed that, and this reader had none to send.

**Fix.** Each new stream names the last completion or refusal that its session has heard, and the port ends it with `CONFLICT` if it lacks that. The library cannot compare by itself: a new leader's `next_seq` may lack a step that is still in doubt.
The first fix left out refusals, which a second model showed with `reader_hangs_after_lost_refusals`.

**Test.** `test_a_new_stream_names_the_last_step_that_its_session_has_heard` for the libraries, and `BlankClientsTest` for the port.

**Cost.** One more field in `Open`. Libraries of 0.6.0 still wait.
