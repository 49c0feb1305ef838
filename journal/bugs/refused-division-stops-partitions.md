# A division that was refused for a full disk left partitions undeployed

- **Found by** a model that tested 0.6.0, with `faults/operations/refused_division_stops_partitions.py`.
- **How it showed.** The deploy exited with 1, but three of six partitions ran with the new count, and the others not at all.
- **Cause.** Each partition checked for room in its own install, after the old ones had ended. A partition that stayed was also placed afresh, so its history was copied for no reason.
- **Fix.** `JointStart` makes every check of an install for all partitions, before any is paused. A partition with data on disk stays on its shard. If room goes later, the install waits. A forced undeploy and `--forget` log all partitions in one edit too.
- **Cost.** A division plans its partitions twice.
- **Test.** The script.
