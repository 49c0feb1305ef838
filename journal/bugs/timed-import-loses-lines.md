# A timed import loses lines

- **Found by** an independent model tester of the commands. Over a slow link, 1,204 of 3,000 numbered lines were refused at an empty queue, and no rerun could put them.
- **Cause.** The command gave up at the first late answer, and cancelled all that waited.
- **Fix.** It gives up only when answers have stopped coming. A numbered stream then cancels nothing, not even overdue puts, so a rerun puts the rest.
- **Tests.** `timed_import_loses_lines`, and the conformance suite's `test_endings.py`.
