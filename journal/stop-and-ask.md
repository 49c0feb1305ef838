# A cluster that may have lost something stops and asks

**Problem.** Release 0.3.0 went on from whatever folders it was given. The catalog merged every view that it met, by versions that came from the clock.
A restarted shard waited 3 s for the catalog, or not at all if a copy had seen it served within 6 s. Each fix to those guesses left a case:
`later_server_revives_abandoned_history`, `era_outlives_clock_error`, `restored_servers_run_part_that_left --blocks` and `restored_catalog_deletes_copies --health`.

**Decision.** Evidence stops a shard, and only `adopt` or `recover` makes it go on. [The rules](#the-catalogs-history) are below.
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

## What an operator sees

Copy a folder while its server is stopped, or from a snapshot. Put back a whole data folder, or a whole `groups/shard-N`. A shard that may have lost
something **stops**: it answers 503 and counts as `unavailable`, and `status` gives the reason and the command.

| What is put back or copied | What happens | Way on |
|---|---|---|
| One server's folder or one copy, even another cluster's | It catches up. Records of another history are set aside, never deleted. Move folders to new disks in this way, waiting for `/readyz` in between. | Nothing |
| Every server's folder, in place or on other addresses with their own `--seeds` | They serve nothing, and never reach the cluster that they came from. | `adopt --yes` |
| Most copies of a shard | It stops. Its connectors then go back to the newest copy, and a part that had left it is frozen and kept. | [`recover`](../docs/operations.md#recovering-shards) |
| The catalog | It stops, and deploys, repairs and deletes nothing. Connectors run on. It then takes what changed since from the servers' `catalog.json.gz`, so start them all first. A connector whose definition it lacks must be deployed again to be moved or described. `recover` names the shards that it has forgotten, and `status` such connectors on other shards. | `recover` |

`adopt` makes a new cluster, which no server of another history can join, and ends clients' sessions. It needs most copies of each shard, so start a server that has no backup with
an empty folder. Servers that all have new addresses, but their very folders, adopt themselves.

[Some rollbacks](../docs/operations.md#rollbacks-that-go-unnoticed) look like a restart, and stop a shard only once another server shows a later state.
So a shard whose copies have all restarted waits for most of the catalog's servers, or for `recover`. A `durability: site` shard does not.
A folder with the catalog's only copy may date from before the cluster grew, so with several seeds it waits until all answer.

The command names the copies that it would give up, asks, and then names the connectors that may have lost something. The newest copy wins. Among copies of different
histories only `--from` chooses. A shard of which no server is left starts empty on another, and away from its site a `durability: site` shard becomes an ordinary one.
`--all` also starts afresh the parts that a shard lacks. Otherwise `status` names their connectors, for `undeploy --force`.

**This gives up the promises for that shard.** Whatever only the lost copies had saved is gone. Acknowledged items may vanish or be delivered
again, and a step that crossed into another shard may be left half done. If two copies survive with their disks, both are kept and nothing is lost.

Erase the lost servers' data folders before they can ever start again: two old copies that find each other would run a second version of the shard.
The recovered shard gets new copies by itself.
If one server is all that is left, restart it only with [seeds that answer](../docs/operations.md#folders-that-were-put-back), or with none.

## The catalog's history

| Rule | Why |
|---|---|
| The catalog's first leader after a start raises its version by a random amount (`History`). | Two histories of one backup share no later version, so a heartbeat's version shows a rollback. |
| A view that the log lacks stops the catalog (`Rollbacks`), unless its server has been in this history since, or `recover` has run. | The first is evidence of a loss. The others are one old folder. |
| A server whose folder is a copy, or whose address is new, starts in `Quarantine`. | Its stored addresses may be those of a cluster that still runs. |
| A shard whose copies have all restarted waits for the catalog's servers (`StartCheck`), and stops if it has missed an order. | A part may have left it. |
| After most of a shard's copies have restarted, it hears its neighbours before any client. It logs a stop that they cause, or that there was none. | It must not answer from a lost state, also after a failover. |
| A copy whose shard has no leader or is stopped reads its neighbours' revisions from its log, and tells them each second (`RevisionReports`). | One server within reach is enough to show a rollback. |
| Evidence of a rollback names the recovery under which it arose, and the catalog knows which recovery a shard has logged (`Recoveries`). | `adopt` and `recover` cover the losses before them, and no later one. |
| Rows of undeployed names that keep nothing go up to a *horizon*, behind the latest 512 (`Pruning`). An older view is sent whole tables. | A delta cannot show a row that is gone. |
| A copy is deleted only by a catalog that has had the view which assigned it, and no new shard takes an id of which files exist. | A recovered catalog may have forgotten both. |
