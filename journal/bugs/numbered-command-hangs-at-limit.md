# A numbered command hangs at the limit

- **Found by** an independent model tester of the commands. `put` and `take` with `--seq 65537` waited at a queue with items and room.
- **Cause.** They say no `done`, and the libraries repeated every `TOO_MANY`.
- **Fix.** The commands refuse before they begin, and name `collect`. A session that keeps its outcomes passes that rejection on, once it has nothing earlier under way.
- **Tests.** `numbered_command_hangs_at_limit`, `test_a_numbered_command_past_the_limit_names_the_way_on` and `test_a_session_that_says_no_done_hears_of_the_limit`.
