# A shard that was put back amid moves names no command

**Found by** the cluster simulator, seed 123337 at 08eb5ad0. It is open.

**How it shows.** All folders of a shard are put back after its copies have moved several times. The shard stops, as it must. `status` says that each copy waits for one that "was started with" other members, and names no command.
So the simulator's operator, who does only what `status` says, waits for good.

**Cause.** It has not been traced. Probably the restart gate takes copies that disagree on the members for a move that has yet to arrive, and not for a rollback. Whether `recover` ends the wait has not been tried.

**Test.** `ClusterSimulationTest.aShardThatIsPutBackAmidMovesNamesItsCommand` is expected to fail.

**Area:** progress
