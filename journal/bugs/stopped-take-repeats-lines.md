# A stopped `take` wrote its lines again

- **Found by** an independent model tester of the clients: `faults/exactly_once/stopped_take_repeats_lines.py`. After Ctrl-C with a slow reader, a rerun
  wrote about 740 lines a second time.
- **Cause.** The signal closed the session at once, and the command went on writing and acknowledging to a session that had ended.
- **Fix.** The command cancels, writes and acknowledges what was taken, and only then closes. It writes nothing once the session has ended.
  Two seconds after a signal it starts no more lines, and after two more it ends a blocked write. If `done` cannot be saved, as with an
  expired token, a local note has the name's next run skip what was written.
- **Cost.** In an outage a `take` ends up to 3 s later. The note helps only a run with the same state folder.
- **Test.** `StoppedTakesTest`.
