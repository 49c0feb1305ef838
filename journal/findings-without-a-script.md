# What became of the findings that had no script

Independent model testers and reviewers of 0.2.0 reported these without a script that showed them.

| Finding | Outcome |
|---|---|
| A cut step misses a saved take | [Reproduced and fixed](bugs/lossy-misses-earlier-take.md), but for one narrow case. |
| An emptied server keeps 324 MB on disk | Left. It is log that the next snapshot releases, and no document promises less. |
| The audit saw waits of 4.5 to 6.9 s after a restart, or with an empty disk | One cause is fixed: an empty server waited for a founder that was cut off. On three overloaded cores a handback still took 6.3 s once. That has not been repeated on a quiet machine. |
| Two checks of the audit were loosened | [Restored](changed-tests.md). They showed that the balancer overrated local servers, which is fixed. |
| Python and TypeScript do not dial afresh | [Fixed](bugs/fresh-dial-after-partition.md). |
| A shard needs an operator after a server that left has died | Left. It takes the loss of the leader and of the leaver while most members lack the change, which is two of the old three copies. |
| Each new leader meets an engine's exception again | The three known triggers are fixed: [deep items](bugs/deep-item-stops-shard.md), [patterns](bugs/regex-stops-shard.md) and [`why`](bugs/why-stops-shard.md). Over 800 random connectors on real servers showed no other. |
| Pipelined HTTP puts are cut off | [Fixed](bugs/pipelined-http-cut-off.md). |
| A token with 250 grants fails over gRPC | [Fixed](bugs/long-token-fails-over-grpc.md). |
| `resume` races with `done` | [Fixed](bugs/resume-races-with-done.md). |
| One dining philosopher gets a quarter of its share | The simulator's `StarvationTest` now bounds each request's wait in such shapes. The share itself has not been measured again. |
| The console shows false things | [Fixed](bugs/console-shows-false-things.md). |
| Idle connections use up the open files | [Reproduced and fixed](bugs/idle-connections-stop-shard.md). |
