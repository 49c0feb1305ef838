# A restored server ran a part that had left

**Found by** an independent model tester of the operator's tools (`faults/restored_server_runs_part_that_left.py`).

**How it showed.** A shard's copies were lost, and one server's whole folder was put back. For a moment it served a queue that had moved away: one item lost, one doubled.

**Cause.** A new leader [sets such parts aside](restored-shard-revives-connector.md) by its view, which came from the same backup.

**Fix.** A leader whose view the catalog has not confirmed first takes those of the shard's other copies, and of most of the catalog's servers.

**Cost.** A round trip at the first election after a restart of the cluster. It is 0.3 s if a server is silent, and 3 s if most of the catalog's are.

**Still open.** Another independent model tester put back all three of the shard's servers (`faults/restored_servers_run_part_that_left.py`). The first fix asked only them. Asking the catalog's servers mends
`--together`, but not a start of the three alone. They cannot tell that from a restart while the catalog is down, through which a shard must run.

**Test.** `RestoreTest.aServerThatIsPutBackWholeLearnsWhatHasLeftBeforeItServes`. It is a race without the fix; the script is sure.
