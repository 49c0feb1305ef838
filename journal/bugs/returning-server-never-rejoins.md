# A server that was away while the founders were replaced never came back

- **Found by** an independent model tester of the operator's tools: `faults/progress/returning_server_never_rejoins.py`. The server stayed `away`, although `status` reached it.
- **Cause.** It asked only its seeds and the members of its own view, all of which had been removed. Nobody told it anything.
- **Fix.** The catalog's leader announces itself to each server that is away or draining, and silent. That one then sends its heartbeat there.
- **Cost.** One message every 2 s to each such server, less often if they are many. A removed server is not told.
- **Test.** `OperatorTest.aServerComesBackThoughAllThatItKnewHaveBeenReplaced`.
