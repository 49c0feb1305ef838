# A slow reader misses the items that it had taken ahead

A model that tested 0.6.0 found it, with `slow_reader_misses_items_taken_ahead`. A loop had handled one item and held 59 when its connector was divided anew or undeployed. It threw at once, and got 2 of 61.

**Cause.** Each way of taking checked that the session was open before it looked at what it held.

**Fix.** A reader gives what it holds first, unless the error says that the items are now another session's. With partitions it cancels the other takes, waits a second for their answers, and gives those items too.
A throwaway reader that closes with items or unanswered takes logs its name.

**Test.** `test_a_loop_gives_what_it_has_taken_ahead_before_an_error`, `test_a_take_gives_what_the_reader_holds_before_an_error_unless_another_gets_it`, `test_closing_names_a_throwaway_name_that_keeps_an_item`, in the conformance suite.

**Cost.** Such items cannot be acknowledged any more, so a name's next session may get them again, with the same numbers.
