# Showing backlogs

**Problem.** With one subscriber down, 0.3.0 stopped taking puts after 17 s, while `status` said Healthy and `top` 8% full. With a billion places, a share of the places says even less.

**Choice.** One record, with a buffer's items, bytes, age, trend and limit, which every view lists alike. `faults/operations/absent_reader_goes_unseen.py` plays that story and compares the views with the truth.

| Question | Chosen | Rejected on paper |
|---|---|---|
| Who measures the trend | The buffer's leader, when it is asked for its report each second. A put pays nothing. | Each view: a command that runs once would have to wait, and the views would differ. |
| Which buffers are listed | Those that are full, held back or 3 s behind. | All: Quaymark's thousands would bury the one that matters, and each would be five series. |
| Whether a full buffer fails `status --check` | No, since its places are what the connector asks for. `status` says so under its headline. The other three limits do fail it. | Yes: every queue under plain back-pressure would raise an alarm. |
