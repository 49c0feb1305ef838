# A repeat gives another put's outcome

- **Found by** an independent model tester of the clients. The repeat of a torn value said `Completed`.
- **Cause.** It was rejected after its caller had heard `Unknown`, and the next put got its number.
- **Fix.** A number that a caller has heard is never used again, so that rejection ends the writer, with or without a name.
- **Tests.** `repeat_gives_other_outcome`, and `test_no_put_gets_the_seq_of_an_unknown_one_that_was_rejected`.
