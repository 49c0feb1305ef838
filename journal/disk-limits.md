# The disk's limits

The manual has [today's rules](../docs/internals/backlogs.md#the-disks-limits). This page has the reasons.

## The problem

A `fifo` may now outgrow any disk, and a full disk stops its copies, and with them the takes that would free it. Logs also never shrank:
`faults/operations/disk_after_burst.py` found 383 MB on a server that held no item.

## What was chosen

Only the chosen options were built. The others were judged by reasoning.

| Matter | Rejected | Chosen |
|---|---|---|
| Where to hold back | At a connector's put ports. A backlog may drain only by a put, such as an acknowledgement or the other side of a join. | At its long buffers, which then act as they do when memory is short. Short ones stay open. |
| Who is the largest | Ranking a server's backlogs. Its copies have three leaders, each of which would need the others' figures. | A buffer may keep 16 times the room that is left, as in a switch's dynamic thresholds. The largest meets that first, and leaves a seventeenth to the rest. |
| Whose disk | The leader's, or a majority's. The third would fill by surprise. | The fullest among the copies that run. One that has stopped is a fault, which the shard outlives. |
| The reserve | Enough for three logs at their usual size, which is about 1 GB. | 320 MiB for three copies. Near it, copies take snapshots four times as often and keep no log behind them. |
| `--max-bytes` across shards | A fixed share for each part, which stops a lone backlog at a fraction. Or the others' last sum, which overshoots by the rate times the delay. | Every 200 ms, each part may add an equal share of what is left. |

A seventeenth was first taken to be enough for the smaller backlogs. On a volume of 900 MiB that is 28 MB, less than a log varies by, and one run
in two stopped a backlog of 8 MB. So a buffer may also keep a quarter of what is left of the reserve's upper half.

A split buffer's reading half pauses the crossing when it is short of memory. It must not do so for `--max-bytes`: items that cross add nothing to the sum,
and a change may wait for them, such as the one that raises the limit.

## Measured

| Case in `faults/` | Result |
|---|---|
| `max_bytes_holds_writers --split`, at 50 MB | Held at 50.9 MB. |
| `backlog_stops_before_full_disk`, on an ext4 volume of 900 MiB | Held at 475 MB, with 329 MB free. Another connector then passed 600 MB, and no write failed. |
| `disk_after_burst` | 20 MB, from 383 MB. |

## What is left

Kept outcomes are not held back by the disk, since that would stop takes. Their own limit is 256 MiB for a connector on a shard, so the readers of
several connectors that never say `done` can use up the reserve.
