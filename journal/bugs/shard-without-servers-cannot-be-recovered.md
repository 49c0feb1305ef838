# Nothing worked on a shard whose servers were all gone, and `recover` hid what it gave up

- **Found by** an independent model tester of the operator's tools. After the loss of a `durability: site` site, `recover` and `undeploy --force` got 409, and `remove`
  never ended. From the code: the command `recover` sent `confirm` at once, and a copy that missed one question of 1 s counted as lost.
- **Cause.** `recover` needed a copy on the server that it was given, and only a shard's leader can give up a copy.
- **Fix.** If none of a shard's servers answers, `recover` gives it to the named server, where it starts empty. `remove` and `drain` are refused, and name
  `recover`, while most of a shard's servers are away. The command first fetches the statement of the risk, shows it, and sends it back, so that it confirms nothing
  else. A server that answers either of the two questions which `recover` asks, over 4 s, is not given up.
- **Cost.** A `durability: site` shard that is recovered at another site becomes an ordinary one. The catalog cannot record its own move, so for that one an old id
  must still be started with an empty folder. The refusal says so.
- **Test.** `OperatorTest.aShardThatHasLostAllItsServersStartsEmptyOnAnother`, and `CrashTest` for the question. The rule about two questions has no test.

**Area:** no_silent_loss
