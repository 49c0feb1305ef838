# Evidence of a rollback names its recovery

**Problem.** A neighbour that knew of a later state did not say which loss it knew of. So `adopt` and `recover` were honoured until the server restarted. A third copy that
never restarted then took a second loss for the first. An independent model checker also saw a rolled-back shard refuse a take with 409 before it stopped.

Reading the code for those two showed three more holes:

- The catalog's evidence was covered for as long as the connector did not change, so the same backup could be rolled back to twice.
- A stop lived in one leader's memory. Each other copy served until it heard the neighbour itself, and so did all after a restart.
- A part had one revision for all neighbours. While it ran alone it counted past the evidence, which a failover then hid for good.

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Which loss does a recovery cover? | Revisions, credits and items carry the sender's latest recovery. The neighbour saves it in the record that saves them. It is 0, and costs no byte, on a shard that was never recovered. | One agreement for each neighbour, logged by the part: a second rollback erases it, and a buffer's evidence arrives a commit later than the revision's. |
| How does the catalog see a second rollback? | The shard logs the recovery, and then tells the catalog. | Changing each connector's row at a recovery, which would also void admin calls' versions. |
| Where is a stop kept? | In the shard's log, as a fence. | In the catalog, which a cut-off site cannot reach. |
| When does a leader hear its neighbours first? | When most copies have restarted since it last heard a leader. The gate's questions tell it so. | In every term, which adds a far round trip to each failover and handover. Only after its own restart, which misses the running third copy. |
| What is held back meanwhile? | All of the shard's ports. | Only the spread connectors, although the others lost their items too. |

**Two emptied disks.** They still follow the third copy. Stopping would ask for `recover` also when that copy has everything, and no server knows of a loss.

**`Strays` stays.** Marks show that two logs differ. They do not say what a recovered log has missed, and a part that has left the shard must still be frozen.

**Left.** A neighbour speaks only through its leader, since a lone copy cannot tell which of its records committed. A stopped catalog passes on no view until it is recovered.
If a leader dies during its check, its successor serves for the round trip that the evidence takes.

**Tests.** `SplitBufferTest`, `RollbackEvidenceTest` and `faults/no_silent_loss/rolled_back_shard_answers.py`.
