# A shard that was put back amid moves names no command

**Found by** the cluster simulator, seed 123337 at 08eb5ad0.

**How it shows.** All folders of a shard are put back after its copies have moved several times. The shard stops, as it must. `status` says that each copy waits for one that "was started with" other members, and names no command.
So the simulator's operator, who does only what `status` says, waits for good.

**Cause.** All logs were empty, and the copies had been started with different members. The gate then waited for founders that had already answered.

**Fix.** Where records are known to be lost, that is a stop, which names `recover`. In that seed `recover` is then refused, and names two former copies that still have records. The operator must put back a later catalog or move those away, which the simulator's does not do.

**Test.** `BadDiskTest.emptyCopiesThatWereStartedAmidMovesStopUntilAnOperatorActs`. It replaces the pinned seed, which any change to the servers gave another run.

**Area:** progress
