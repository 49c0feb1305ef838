# A cluster that may have lost something stops and asks

**Problem.** Release 0.3.0 went on from whatever folders it was given. The catalog merged every view that it met, by versions that came from the clock.
A restarted shard waited 3 s for the catalog, or not at all if a copy had seen it served within 6 s. Each fix to those guesses left a case:
`later_server_revives_abandoned_history`, `era_outlives_clock_error`, `restored_servers_run_part_that_left --blocks` and `restored_catalog_deletes_copies --health`.

**Decision.** Evidence stops a shard, and only `adopt` or `recover` makes it go on. [architecture.md](../docs/architecture.md#the-catalogs-history) has the rules.
The rejected options below were reasoned about, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| How does the catalog know a view of another history? | A start raises the version by a random amount below 2^32. Heartbeats and deltas stay as they were, and versions, which name deployments, are not reused. About three million starts fit below 2^53. | A random id beside each version: every call changes, and deployments of two histories still collide. |
| Is one old view a reason to stop? | Not if its server has been heard since the histories parted. That is a fact in the log. | Asking whether the folder's seal is broken misses disks that were rolled back as blocks. |
| When does `adopt` act? | Before any copy starts. It rewrites ids in files, and can be repeated after a crash. | On running groups, which would first have to elect leaders from the folders in doubt. |
| What if all servers only have new addresses? | They adopt themselves, since 0.3.0 needed no command for that. | Keeping the id: a cloned disk would then be one stored address away from the original. |
| May one running copy clear two restarted ones? | Yes. If those are file backups, their seals stop the shard. | Demanding a majority stops a shard whose two copies merely restarted while the catalog was away. |
| Which copies may be deleted? | Those that this server saw assigned in the catalog's own history, and that no `recover` has given up. | A file of tenures, which a backup puts back too. |

**What failed.**

- At first `recover` gave up every view that it had not heard. In `old_copies_beat_newer_one --late` it ran just after the election, before three servers that the old log had
  never known had sent a heartbeat, and 0 of 10 items could be taken. It now also asks the servers that were looking for a leader. A view that comes later, with rows to give, stops the catalog again.
- A leader answered heartbeats from its own view, although its log had given that view up. It confirmed the old rows, and closed its own copy. It now replaces its view first.
- A connector that the catalog had forgotten, and that was then deployed again, looked like a missed order and stopped its shard.
- `recover` took an undeploy from the view of a history that had been given up, and a queue of three items gave none. It now keeps the log's row of a connector that runs, unless a copy has had an order from the other history.
- The stop refused every edit, so it also ended the thread that resumes changes.

**What remains.** Two disks that are rolled back as blocks, beside a running copy that missed a move, serve until they reach a server that knows better. So does a `durability: site` shard.
If a restored catalog and a view have both changed a row, `recover` keeps the catalog's.
