# A hung disk froze `/readyz` at 200

**Found by** an independent model tester of the operator's tools.

**How it showed.** A server's disk hung, the catalog changed, and the server was cut off. Every put through it ended `unknown`, and `/readyz` stayed 200.

**Cause.** `Steward` judged the server's health at the end of each round, on the thread that saves the catalog.

**Fix.** Whoever asks judges it, from state that needs no disk.

| What else stands still with that thread | Result |
|---|---|
| The gauges of shards, which kept `shard_leader` at 1 and `shard_waiting` at 0 | After 10 s without a sample they show a copy that waits. No test shows this alone. |
| Handing leads back, the engines' shares of the heap, strays, announcements to lagging copies | Left. They are a leader's work, and a leader whose disk stalls steps down at its next write. |
| Starting, closing and deleting copies | Left. They need the disk. |
| `catalog_version`, and the connectors' size in `Commons` | Left. The saved view is as old, and the copies install nothing meanwhile. |

**Tests.** `UnfitDiskTest.aServerWhoseDiskHangs…`; `faults/operations/hung_disk_freezes_readyz.py`.

**Cost.** Each `/readyz` looks at the server's few copies.
