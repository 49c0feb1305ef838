# A `take` without a name wrote lines again after an outage

- **Found by** an independent model tester of the clients: `faults/exactly_once/unnamed_take_repeats_lines.py`. The `collect` that a stopped `take`
  printed wrote 16 lines a second time.
- **Cause.** Closing a throwaway name does not report an unsaved `done`. So the command
  [noted what it had written](stopped-take-repeats-lines.md) only if a take had ended as unknown.
- **Fix.** It asks for `done` to be saved just before it closes. If that fails and the name stays, it writes the note.
- **Cost.** None.
- **Test.** `StoppedTakesTest.anOutageAndThenAClosedPipeWithoutAName`.
