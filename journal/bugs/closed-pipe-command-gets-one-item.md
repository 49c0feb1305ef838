# The command printed after a closed pipe got one item

- **Found by** an independent model tester of the clients: `faults/exactly_once/closed_pipe_command_gets_one_item.py`. It got 1 of 140.
- **Cause.** It lacked `--count`.
- **Fix.** One method builds every command that goes on where `take` stopped, with the count that is left.
- **Cost.** None.
- **Test.** `StoppedTakesTest.aClosedPipePrintsTheCommandThatGetsEveryKeptItem`.
