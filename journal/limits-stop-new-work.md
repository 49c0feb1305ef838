# A limit stops only new work

## The problem

At `--max-bytes` or a nearly full disk, [long buffers were closed](disk-limits.md) to every step. Some steps are what shrinks a backlog: a turn of
a loop, a bad item's move to the dead letters, a job's way to its worker. Four fault scripts showed connectors that stood still for good.

## The rule

At a limit, the buffers on the backlog's way are *enclosed*: those that have or get items of a long buffer, and lead to a long one. A long or
enclosed buffer takes an item only if the step uses up an item of an enclosed one to make it, be it a copy, a pair with a put or a mere token.
A way follows data, so the tokens that open a gate are not on it. All other buffers stay open, so an acknowledgement still passes its own queue.

Any choice of enclosed buffers keeps the limit, since nothing enters them from outside. So the choice may come late: `Routes` makes it some
milliseconds after a change, and parts tell each other of their ways along with their sizes. Offers and credits say which ends are closed.

| Case | Treatment |
|---|---|
| Dead letters | They always get in. The buffers that they come from are enclosed once they have grown by an eighth of the limit since it was reached, or fill it alone. |
| A `join` | Partners get in. The queues before a long join stay open for them, so only a loop through the join may open more groups. |
| A `jobs` | Results get in. Jobs are offered until the connector is an eighth and 4 MiB over its limit. |
| Steps that multiply or enlarge items | Long buffers close to all at twice the limit and 8 MiB, or when the disk allows a buffer under 16 MiB. That [can stop a connector](bugs/growing-items-stop-at-ceiling.md). |

## Options

Those that were not built were judged by reasoning.

| Option | Why not |
|---|---|
| Hold back only steps that take a put | With a `fifo1` before the queue, the put passes a short buffer and the next step is a move. Nothing would be limited. |
| Close all buffers to puts | An acknowledgement or a partner that comes through a queue could not relieve the backlog. |
| Hold back ports | One port may carry both work and relief. Across shards, the moves would begin before the ports had closed. |
| Judge an item by the end that would be blamed for it | Built first. It [stopped loops](bugs/max-bytes-freezes-review.md) that combine items with puts. |
| Let in whatever shares a step with an enclosed item | That is known only once a candidate is complete, so a held-back put would try every choice in its region. |
| Enclose the sources of any long buffer of dead letters | Built first. One letter [kept a join's partners out](bugs/letter-shuts-out-partners.md). |
| Let any long buffer give to another | It gets short, opens, fills and gives again, which pumps items in. An enclosed buffer therefore stays so while the connector is at its limit. |

The first build let writers through to the ceiling in 21 of 45 tests, since the cache of steps did not ask whether a sink was closed.

## Costs

- A part of a connector that is at its limit across shards takes new items only after the next exchange of sizes, up to 400 ms after a take.
- Shards that share a connector ask each other every 5 s even with no limit, to hear of full disks.
- A new leader measures the growth of dead letters afresh, so each change of leader may let in another eighth.
- A leader of 0.4.0 ignores that an offered end is closed. Until it is upgraded, its writers stop at the ceiling.

## Test

`TinyLimitsTest` draws rows of queues, loops, delays, joins, jobs and failing filters, places them on up to three shards, and draws a limit from 256 bytes up. Half of the seeds also draw a shard's memory, from 64 KiB up.
Writers must be held back, and every item must leave. `-Dseeds=N` draws more.
