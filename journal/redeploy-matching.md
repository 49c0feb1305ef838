# Which buffer gets the items in a change

## Problem

Release 080e06c handed a buffer's items to the new buffer of the same name. A name is made of two nodes, and hidden nodes are named
by position (`feed#1/x`). An outside check added a subscriber in front of two others, and both of their items came out at other ports.
Names failed the other way too: placement decides which fifos are fused and which fragments have a buffer for dead letters, so a
change of placement alone was refused while it held one item.

The items also travelled whole, as one record for each end. 1,000 buffers that shared a 900 KB item killed two servers at every start,
even for `undeploy --force`, which exported them only to count them.

## Options for matching

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Name instances by their arguments and ports in the front end | Stored connectors keep their old names, and so does a `connector` sent as JSON. Loops in the main component (`x[i]`) stay positional. An edited argument renames everything. |
| Match by the take ports downstream alone | Several buffers serve one port, and a sequencer's serve none. |
| Colour refinement over the whole graph | One new subscriber changes the colour of the node that all share, and then every colour. |
| Compare the two flat connectors, ports first and structure second | Chosen. It needs nothing that 080e06c did not store. |

`Succession` treats fifos in a row as one holder, whatever a plan makes of them. Two holders can pair only if they serve the same
ports, of those that both connectors have. Among these, evidence is tried from strong to weak: all channels upstream and downstream
with the surroundings, then one direction only, then the main component's names. Holders that nothing tells apart pair in order,
which is what makes an unchanged connector match itself with no special case.

A pair is then dropped if one port takes another's place, or if the change looks like a shift. A list of tenants that is mapped to
`out[1..n]` looks like an edited filter at every port when a tenant is added first. The sign is that what one port lost turns up at
another. No rule can say whether the port or the filter is the owner there, so it is refused.

### Wrong guesses

- The first rule for shifts refused a tapped chain that grew by one stage: every stage's way out then has the shape of its
  neighbour's. A pair is now cleared when its other direction is unchanged and unique.
- A property test expected a shared buffer to keep its items when only one subscriber is left. That buffer is then fused with the
  subscriber's own, and only one of two holders can be the forebear. The change is refused while the other holds items, as it was before.

Sets of ports are digests, and collapse above 32, since exact sets are quadratic for a tapped chain. `InheritanceTest` matches one of 30,000 stages.

## Options for moving the items

| Option | Why not |
|---|---|
| One record for each pair of shards | Keeps sharing, but is bounded by one message, and sits in three heaps at once. |
| Pieces that refer to a table of values | Needs a new effect, and the table in every snapshot taken meanwhile. |
| Pieces in which the ends advance side by side, so that all uses of a value fall in one record | Chosen. Pieces are ordinary records. |

A new part is `FILLING` until its last piece. Two leaders may share values differently, and so cut pieces differently. A failover at
either end therefore starts that part again, and nothing about the progress is saved.

On a shared 32-core machine, with three servers of 1,500 MB, a full buffer of 132 items of 1 MB moved in 5.3 to 6.1 s, the command's
start included. 080e06c refused above 64 MiB.

Without any limit, gathering many full shards on one would kill its servers at every start. So a shard inherits up to three times its
budget, which covers a cluster of three, and more is refused. Three full shards of 90 such items each, with heaps of 1 GB, were gathered on one in
11.4 s, moved on in 9.5 s and spread again in 6.7 s, and no server died (f95acdf).

## What an undeploy leaves

A stopped connector kept its parts, for its clients' outcomes: 24,811 bytes on a server for Quaymark's manifest, with no client ever.
A part with up to 256 KiB of outcomes is now replaced by those alone, which leaves 1,316 bytes. A heavier one stays, since its ports may share values.

## What a change keeps and refuses

A connector's name has 1 to 128 ASCII letters, digits, `_`, `-` and `.`, and does not start with `-` or `.`.

Deploying a changed connector or placement under a name in use shows the difference and asks. The connector then stops firing, finishes
the steps in flight, and starts again in its new form. Requests wait meanwhile, and one whose timeout passes is answered as `unknown`. It keeps:

- the items of each buffer, and the content of each cell, that has a [successor](../docs/operations.md#where-held-items-go);
- dead letters;
- every client's outcomes and `done` mark, even on a port that is gone.

A change is refused, and the old connector runs on, for the causes below. Where held items are the cause, take them first, or repeat the
deploy with the flag that the refusal names. Quote the names, since they contain `>`.

| Flag | The items of that buffer or cell |
|---|---|
| `--keep BUFFER` | Go to its successor, and pass the new channels after it. |
| `--keep OLD=NEW` | Go to `NEW`, which must be the successor of no other. |
| `--drop BUFFER` | Are dropped. |

| Cause | Way on |
|---|---|
| A buffer or cell with items has no successor. A cell's initial value counts only if puts can reach the cell and a rule can empty it. | `--keep OLD=NEW` or `--drop` |
| Its successor is too small. | `--drop` |
| Its items [could end as in neither connector](../docs/operations.md#where-held-items-go), or reach a reader that may have had them. | `--keep` or `--drop` |
| It would start with another number of tokens, or a ring of tokens that steers its items would start afresh. | `--keep` or `--drop` |
| A port is gone, and keeps takes for which its clients have not said `done`. | Let them say `done`. |
| Ports that are gone keep over 64 MiB of outcomes. | Deploy it with those ports, and let their clients say `done`. |
| A shard would get more than its servers can hold: over one and a half times its [share](../docs/limits.md#memory), with what it has already and what is on its way there. | Take items first, or use more servers. |
| A disk has no room for the backlog that would go there. A change leaves a backlog on its shard if the placement rules allow that. | Make room, or take items first. |
| The new connector fails a trial start, which is a bug in Tidelock. | Report it, with the log of the catalog's leader. |
| One of its old or new shards has no leader, or a step stays in doubt for 10 s. | Repair the cluster first. |

`undeploy` is refused while a buffer holds items, or a cell a value other than its initial one. Outcomes and marks are kept, and are there again when the name is deployed again.
Meanwhile, as on a port that a change has removed, the repeat of a settled put or take gets its outcome, and any other request 404. A repeat also gets it if its port now has the other direction.
`--force` drops the items, and keeps the outcomes of takes like any others. If the steps in flight do not finish in 10 s, it settles them from the shards' logs, at all their ports or at none,
and its count includes the items that are on their way between shards. Every shard of the connector needs a leader. It also gives up a first deploy that is stuck in `installing`, which has fired nothing.

`undeploy --forget` also erases the outcomes and marks, even of a name that was undeployed before. It needs `--force` if takes are kept. Nothing
then stops an old request from firing again, so the name is deployed again only with `deploy --reuse`. A name that keeps nothing needs neither, and leaves about 100 bytes on each shard where it ran.

`purge CONNECTOR BUFFER --yes` drops one buffer's items, and says how many. It pauses the connector as a change does.

Buffers and cells that no put can reach, such as a sequencer's, hold the connector's own tokens. Such buffers never hold up an undeploy.
Items that a change has kept remain items, even if their put port is gone. A ring of tokens that a change does not touch keeps its state.
One that gets other tokens, or loses a place that holds one, starts afresh.

If `deploy` or `undeploy` ends with exit code 3, the change may be recorded and will then finish by itself. Repeating the command is safe.

## Where held items go

A buffer's successor is the one that serves the same take ports and has the same channels around it, or failing that the same on one side.
Cells are matched likewise. Positions and the names of hidden nodes play no part, so instances may be added, removed, reordered and nested.
Fifos in a row count as one buffer. If only the placement changes, everything has a successor.

The difference has a line for what each buffer and cell holds just then: `=` if it is kept, `!` if the change would be refused for it.
A line with `~` names each ring, buffer or cell that starts afresh.

| Change | Items in the buffer |
|---|---|
| Channels before or after it are edited. | Kept. They pass the new channels after it. |
| Filters, transformers or rules are edited on both sides of it. Checks on side branches count, and so do the rules that fill and empty a cell. A new expression for another reader, which may fail, counts if one behind the buffer goes or is edited. To move one behind a further buffer is to edit it. | Refused, since the items would be treated as neither connector treats them.  |
| They are edited before it, and in a later change after it. | Refused until the items from before the first change have left. In the buffers and cells that those may have gone on to, whatever is there at a refusal counts as one of them. |
| They are edited behind it, and an earlier release deployed the connector. | The same for a cell, and for a buffer behind another buffer or cell, since that release kept no record of its changes. |
| They are edited before a running total, such as a `readwrite`, or in the rule that computes it, and then or later after it. | Take ports may come and go, but one that stays must get the total through the same expressions. Give a new way a port with a new name. A total that is a list, a record or a text may contain old items, so a new port needs a total of its own. |
| They are edited behind it, and before a buffer in another branch of the same join. | Refused, as for both sides of one buffer. |
| It comes to lie between a fork and its join, or leaves that place while the join stays. | Refused, since the items would have too few or too many partners or credits. In a loop, so is any edit that changes how far they go round to get to a join. |
| It gains readers, or loses some. | Kept. For ports that exist before and after, its two nodes must be the main component's and keep their names. |
| It loses one reader and gains another. | Refused. Make that two changes. |
| Its filter or transformer moves to another port, as when a tenant is put first in a list that is mapped to `out[1..n]`. | Refused. Name the ports after the tenants, or add at the end. |
| Several buffers to the same ports are edited on both sides at once. | Refused. |
