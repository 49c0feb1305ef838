# Commands told the operator what was not so

- **Found by** an independent model tester of the operator's tools.

| What was said | Cause | Fix | Test |
|---|---|---|---|
| `why` gave the cause "connector c is running" during a change. | It took every stage but `RUNNING` for the cause, and `RETIRING` has that word. | It asks the shards in that stage. | `OperatorTest.whyAndInspectAreTrueDuringChangesAndMoves` |
| `inspect` gave a fill, no items and no unreachable shard during a move. | The part left between the two questions, and its shard answered with no items. | That shard fails the question, and is named. | The same |
| `collect` to a full disk said that 1 item was kept, of 3. | It counted those that it had read. | It gives no number. | `StoppedTakesTest.collectStatesNoNumberOfItemsThatItHasNotCounted` |
| `drain --undo` said that a removed server takes copies again. | It did not look at the state. | It is refused, and so is `drain`. | `OperatorTest.aServerComesBackThoughAllThatItKnewHaveBeenReplaced` |
| `up` counted a removed server as ready. | It counted the layout. | It leaves those out, also from the addresses. | `LocalClusterTest.aServerCanBeAddedAndAnotherDrainedAndRemoved` |

**Area:** operations
