# A put at an output ends the name's reader

- **Found by** an independent model tester of the commands. `put --client X` at an output exited with 2, and X's live reader was superseded.
- **Cause.** The server resumed the name, and only then did the library compare the directions. All three libraries did that, both ways round.
- **Fix.** A resume says which direction it expects, and the server turns it away first. Servers of 0.4.0 ignore that.
- **Test.** `test_a_name_opened_in_the_wrong_direction_ends_no_session`.

**Area:** exactly_once
