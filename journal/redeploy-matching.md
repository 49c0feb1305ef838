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
