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
