# A throwaway writer that a rejection had ended kept its name

**Found by** an independent model tester of the clients (`faults/clients/failed_throwaway_keeps_name.py`). Release 0.2.0 has it too.

**How it showed.** Jobs pipelined three puts, of which the second was not JSON, and closed their writers. Every name stayed, in all three libraries, until the port refused new clients.

**Cause.** The rejected `seq` stays in the window, and only a session with an empty window was erased. The session also ended by itself, before `close`.

**Fix.** Once all its puts have been answered and its `done` is saved, such a writer erases its name and then ends. Later calls still get the rejection's error. A reader's name stays, since it may hold items.

**Test.** `SessionTest.aThrowawayThatARejectionHasEndedIsErased` fails without the fix. The script covers each library.
