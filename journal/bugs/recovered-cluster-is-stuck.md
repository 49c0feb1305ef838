# Four ways in which a cluster stayed stuck around a `recover`

**Found by** the cluster simulator. The first two are seeds at d0d370b7, the third at 76298813, and the last at 19de7069.

| Seed | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 101395 | `status` named `recover --all`, which was refused for good: "shard 2 has a leader, and repairs itself" | That shard had finished a move, of which the leaderless catalog had not heard. By the catalog's row it lacked a majority. | A shard whose leader has most of its own members needs no recovery. | `CensusTest` |
| 100721 | A new server was never let in, and shards that had been placed on it never started. | It had taken its first view from a server of the history that `recover` gave up. Such a view takes no delta, and the catalog had moved to servers that it lacked. | A server that hears no leader asks another for the leader's address. | `ScenarioTest` |
| 31425 | A shard's only survivor restarted, and waited for the servers that had been given up. `status` named no command. | Its saved view still named them, and a copy that is alone in its log must hear from all that it was started with. | Once the catalog has confirmed a view without them, the copy starts again. | `ScenarioTest` |
| 106817 | A shard waited for a server that "runs no copy", and `recover` found nothing to do. | The recovered catalog took that copy away while `recover` named it as a survivor. | The same | Only that seed, and 110779 at a7bede42 |

**A wrong fix** for the second was to have the leader hail each server that it has not answered. That needs the server's row, and one that has restarted is not enrolled until its view has been fetched.

**Area:** operations
