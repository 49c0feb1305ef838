# A repeat gave the outcome of another put

**Open.**

- **Found by** an independent model tester of the clients and connectors.
- **Promise.** `writer.repeat(seq)` settles the put that was unknown.
- **How it showed.** A torn value was unknown in one pause, and rejected unheard. The next put got the same seq, and was unknown in a second pause. The repeat of the first said completed. Wrong in 3 runs of 3, one in each language; the control (Java) passed.
- **Cause** (by reading). `Answers.reject` frees the newest seq though its caller was told `Unknown` with it. The next put replaces it in `PortWriter.unheard` (`_set_aside`, `#unknown`).
- **Suggested fix.** Never retract a seq that a caller may repeat: make a gap.
- **Script.** `faults/clients/repeat_gives_other_outcome.py`
