# Admin changes name their version

## The problem

Release 0.3.0 told a held admin call from a new one by when it had reached a server. That took a kernel timestamp, a call to the catalog's leader
for its clock, a table of when each version was heard of, and windows of 50 and 500 ms. Three known issues were left. Calls within 50 ms could act
in either order. A call that the network had held looked new. And two calls without an id looked like one, so the second `undeploy --force` repeated a count.

## Options

They were weighed by reading; only the last was built.

| Option | Why not |
|---|---|
| The stamp of the subject's row | The balancer, repairs and a rollout's own stages change it, which would turn operators away. A refused call, or one that finds nothing to do, leaves it as it is, so an older call could still act. |
| One version of the whole catalog, compared with the last 256 calls | It needs no new row. But a `bench` that deploys hundreds of connectors at once outruns that list, and then a fresh call cannot be told from a forgotten one. |
| Require it only for calls that drop items | A bare `move` or `drain` would be worse off than in 0.3.0. |
| A required `id` | The request and its version already name a call. A script that sent one constant id would get old answers. |
| A method that reads the version | Each library would have to know each method's subject. And `status` waits for a paused server. |
| **A row for each subject, replaced by every call** | Chosen. |

The new version is a digest of the call: its method, id, request and the version that it named. So a repeat finds its record by the same digest,
and is the latest call exactly if that is still the version. A library sends the call without a version, and learns it from the refusal. It renews
the version only if each earlier try was refused. A server never renews one.

## What was nearly missed

- Letting calls in by order is not enough. Each ran on its own thread, and the later could take the connector's lock first. Their work now takes turns.
  Stopping the earlier call instead would have let two equal deploys stop each other for ever.
- Turns would have made `undeploy --force` wait 25 s behind the stuck deploy that it is meant to end, and `drain --undo` 10 s behind its drain. That step of each runs at once.
- A deploy that finds its connector unchanged replaces the version too, since its caller goes on to put items. A preview does not.
- `recover` must work without the catalog's leader. Its version is a digest of the shard's row and term, in place of a limit of 15 s.

## Cost

A change takes one more commit, which saves its answer, and one call less between servers. A command's change to an existing subject takes one more
round trip. The catalog keeps one short row for each name that was ever changed. Puts and takes are not touched.

`faults/isolation/undeploy_leak.py` allows 2,000 bytes for each undeployed name. It gave 1,827 on 0.3.0, and 1,812 and 1,891 with the new row. Rows now share their empty parts, to win that back.

A later run gave 3,571. The new row was suspected, but histograms of all three servers showed 2,831 on the catalog's leader and about 1,500 on the others, and 2,883 and 1,770 on 0.3.0.
The leader kept each row twice, in `CatalogWriter` and in `CatalogMachine`, and `Footprint` cached a map for each. Without those it is 1,566 and about 1,270.
The script measures one fixed server, and does not say whether that led, so this is only the likely cause of the 3,571.

## The methods in detail

`POST /v1/METHOD`, or `Admin.Call` in [admin.proto](../client/src/main/proto/tidelock/v1/admin.proto) with the same JSON.
Any server answers. A failure is `{"error"}` with 400, 404, 409 (refused: nothing changed), 412 (see below) or 503 (it may have taken
effect, and is safe to repeat). A field marked `?` is optional, and one of the wrong type gets 400.

A change names in `ifVersion` the version of the connector, server, shard, balancer or upgrade that it is meant for. Each change replaces that version, even one
that is refused, so a late copy never acts after a later call. The commands and the Java library fill it in.

- The version is an opaque string. A 412 gives the present one, as do `status` (for each server and connector), `describe`, `deploy` and `balancer`.
- Without it, `deploy` can make a connector of a new name, find that one is unchanged, or show a difference. `recover` needs it only with `confirm`.
- After a 503 or a lost answer, send the same request with the same version. It gets its first answer, until 256 other changes have been made; then 412.
- Callers that may ask the same at once can each add an `id`, of up to 64 characters. Otherwise their calls count as one.

| Method | Request | Reply |
|---|---|---|
| `status` (also `GET`) | `connector?` | `answeredBy`, the `level` of formats, `servers` with their `version`, `newestLevel` and `certificate`, `underReplicated`, `unavailable`, `catalog`, `shards`, and `connectors` with their `ports`, `fragments`, `buffers`, [`backlogs`](../docs/operations.md#watching) and `problems`. A buffer's `fullness`, from 0 to 1, is the greater of the shares of its places and of its bytes in use. A problem is a buffer at a limit other than its places, a port that turns new clients away, or a part outside its site. |
| `top` | | `connectors: [{name, putsPerSecond, takesPerSecond, stepsPerSecond, bufferedItems, bufferedBytes, deadLetters, fill, backlogs, servers, complete}]` and `servers: [{id, site, stepsPerSecond, cpu, load, speed, bufferedItems, bufferedBytes}]`, [busiest first](../docs/operations.md#moving-and-balancing), with `cpu` and `load` in cores; `balancing`; `moves`. What is not known is `null`. |
| `balancer` | `on?` | `on` |
| `why` | `port` | `causes: [{kind, name, server, text}]`, nearest first; the connector's `backlogs` |
| `inspect` | `connector`, `limit?`, `asText?`, `key?` | `buffers` and `deadLetters` with their `fill` and oldest `items`; likewise the `cells` that hold something other than their initial content; `ports` with each client's `done`, `nextSeq`, `waiting` and `missingSeq`; `unreachable` |
| `describe` | `connector` | The flat `connector`; its `settings`; `nodes` with their region, shard and server; `ends` with their counts; `unreachable` |
| `deploy` | `name`, `connector`, `placement?`, `settings?` (`patienceMs?`, `maxBytes?`), `force?`, `confirm?`, `keep?`, `drop?`, `reuse?` | `changed`, `applied`, `difference`, `ports`, `channels`, `regions`, `fragments` |
| `purge` | `connector`, `buffer` | `dropped` |
| `dead-list` | `connector`, `after?`, `asText?` | About 1 MiB of `letters: [{id, value, buffer, expression, error, at}]`, and `next`, which is the `after` of the next page, or null |
| `dead-retry`, `dead-drop` | `connector`, `ids` | How many are `done`, how many `stayed`, and the `unknown` ids |
| `undeploy` | `name`, `force?`, `forget?` | `dropped`, which is 0 if another call has been told of those items |
| `move` | `connector`, and `to` or `release` | `keptAt`, `moved`, `message` |
| `backup`, `backup-…`, `restore-…` | The calls of the [two commands](../docs/operations.md#backups) | See [Backup](../cluster/src/main/java/dev/tidelock/cluster/api/Backup.java) and [Restore](../cluster/src/main/java/dev/tidelock/cluster/api/Restore.java). |
| `drain`, `demote` | `server`, `undo?` | `message` |
| `remove` | `server` | `message` |
| `upgrade` | `finish?` | `level`, `canFinish`, `message` |
| `adopt` | `confirm?` | `cluster` (its new id), `servers`, `missing`, `message`. Without `confirm`, it is refused with what it would do. |
| `recover` | `shard` and `server`, or `all`; `confirm?`, `risk?` | `shards`, the `connectors` that may have lost something, `message`. Without `confirm`, it is refused with a statement of the risk. With that statement as `risk`, it is refused again if the risk has changed. |

`status`, `why`, `inspect` and `describe` also have `unconfirmed`. It is true if the catalog did not confirm the server's view within a second, so that
a connector may have been deployed, changed or undeployed without its knowing. The commands and the console then say so.

An item's `value` is the JSON text that was put, or with `asText` a string that holds it. Opaque bytes are `{"base64": "…"}`, with `"opaque": true`.
`unreachable` names the shards that did not answer. A `fill` that depends on one is null, and its ports and ends are left out.

`deploy` takes a compiled connector, in the form that `describe` returns; `tidelock deploy` compiles Treo to it. A change
to a deployed connector is applied only with `confirm`.

`POST /v1/trace {"connector"}` streams saved steps as JSON Lines, and `Admin.Trace` as messages:
`{"step", "negotiated", "server", "uses": [{"kind", "name", "value"}], "skipped"}`. A slow reader never holds the
connector up: `skipped` counts the steps that were missed before this one, also at a failover, a move or a change.
