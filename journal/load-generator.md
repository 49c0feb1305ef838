# How the load generator measures without keeping items

**Problem.** Ten minutes at 300,000 puts a second is 180 million items, and an item's writer and readers may be in different
processes. Nothing can be kept or exchanged for each item, yet every byte must be checked and the report must be true.

| Question | Options | Choice |
|---|---|---|
| Did an item arrive as it was sent? | Keep it; regenerate its padding from its id; or carry a checksum. | The id carries CRC-32C and CRC-32 of all other bytes. Both run in hardware. Unlike regenerating, it needs no knowledge of the writer's shape, so it also works for what a relay passes on. A change escapes with odds of about 1 in 2^64. |
| When was an item *last* taken? | The p99 of all takes, which flatters a connector with one slow reader; a table of all items; or a sample. | Each writer's items are timed at a stride that doubles when its table fills. The stride depends on the item's number alone, so processes time the same items and merge by taking the later time. |
| How many distinct steps? | A set; or HyperLogLog. | HyperLogLog in 64 KiB for each entry. Where the estimate is within 1% of the exact lower bound (each connector's busiest port), the bound is reported. |
| What if the cluster falls behind an open loop? | Queue the puts that are due; or leave the next due time in the past. | The second needs no memory, and the wait still runs from when the put was due. |
| When has a connector drained? | A fixed wait; or quiet, plus `status`. | An early verdict calls buffered items lost, so any doubt lengthens the quiet from 1 s to 5 s with all shards available. A run in which all nine servers were killed just before the load stopped drained with 0 violations. |

The alternatives were weighed, not built.

**Numbers**, on a shared 32-core machine:

- Against a server that only echoes, one process held 300,000 puts and 1,200,000 takes a second over 1,200 connections with 0
  violations, on 8.3 cores (42ea8f6). Messages are most of that: see `client-batching.md`.
- Three processes, one a site, drove Quaymark at 5,000 for 10 s. Their results were 0.71, 0.73 and 0.76 MB, and merged with 0
  violations. The parts that grow with a run are bounded at 400,000 timed items.
- Five minutes at 100,000 puts a second against the echoing server, in a 512 MB heap: 30 million puts, 0 violations, and 90 MB live
  after collection both at 97 s and at 301 s. The rate was **not** held. While the machine's load average was over 100, the run fell
  up to 54 s behind, with about 300 MB live, and then caught up. Whether the machine or the small heap was the cause was not separated.

## The generator as built

A load entry starts with `put`, `take`, `relay` or `work` and a pattern of ports, in which `*` is a wildcard and brackets are literal.
It covers the matching ports of its own direction. A dead-letter port is covered only by a pattern that ends in `/dead-letter`.

| Key under `load` | For | Meaning |
|---|---|---|
| `share` | put | Open loop: this share of the rate, at Poisson times. A put that the cluster has no room for is sent late, and its wait counts from when it was due. |
| `window` | all | Closed loop: each client keeps this many operations outstanding. A put needs `share` or `window`. For a worker it is the concurrency, 1,024 by default. |
| `zipf` | put | Skews the share across connectors, or across ports if only one connector matches. The seed picks the hot ones. |
| `bytes` | put | An item's size, or a list to draw from evenly. Default 128. The id and the fields are never cut, so an item has at least 72 bytes. |
| `fields` | put | Lists of values, drawn evenly for each item. At most 16,384 combinations. |
| `keys`, `firstKey` | put | Adds a field `key`, which counts each port's items from `firstKey` or 0, modulo `keys`. With equal shares, a connector's ports get each key at the same time, as a `join` needs. |
| `rate` | take, relay, work | The most takes a second at each port. Without `rate` or `window`, a reader keeps enough takes outstanding. |
| `to` | relay, work | The input of the same connector to which a relay puts each item, under a new id, or a worker the result of each lease. |
| `fails`, `abandons` | work | The shares of attempts, from 0 to 1, that end in an error, and that get no result. |
| `clients` | all | Clients on each port, each with connections of its own. Default 1; at most 100,000 in the workload. |
| `site` | all | Where the clients are. By default connectors take turns at the sites, or clients do if there are fewer connectors than sites. |
| `timeoutMs` | all | Each operation's timeout. By default operations wait for as long as it takes. |
| `burst` | all | `{onMs: 200, offMs: 800}`: active part of the time, all clients together. A `share` keeps its mean. A reader cancels its takes when a burst ends. |

An item is `{"id": "…", FIELDS, "pad": "…"}`. The padding is fresh random text. The id holds the run, the writer, the time at
which the put was due, and 64 bits of checksum over all other bytes.

[`benchmarks/keyed-loads`](../benchmarks/keyed-loads) has workloads for `delay`, `join` and `jobs`. Where only syncs and fifos part such a buffer from its ports, `bench` checks that each item
leaves once, unchanged and not early, and that a job has its own result. If the key is a field, it also checks groups' keys and the order of a key's jobs.

### A run

1. Connectors are deployed. One that is there already is reused, and a different one of the same name is an error.
2. Every client opens under a fresh name, and readers grant their takes.
3. The load runs for `--warmup`, then for `--duration`, which alone is measured. An open loop climbs to its rate through
   the first half of the warm-up. Violations count throughout.
4. Writers stop, and all readers take at full speed until nothing has arrived for a second. That becomes 5 s, with every shard
   available, if a server is down, a buffer is fuller than before the run, a put still waits, or the run has several processes.
   While buffers hold items that readers should get, a single process waits 30 s for them. It gives up after 3 minutes,
   or if the cluster is unavailable for one.
5. The clients cancel what still waits, and erase their names.
6. The records are [checked](live-check.md#what-it-checks). An item that may still be in a buffer, or whose take has no known outcome, is `undecided`
   and not lost. The run is then not `drained`.

`--reshuffle 60s` draws the hot connectors afresh that often, counted from the start of the warm-up. The rate in all stays the same.

Items that an earlier run left behind are taken and ignored. Servers may fail and return at any point after step 2.

| Field | Meaning |
|---|---|
| `stepsPerSecond` | Distinct step ids that clients saw, to within 1%. |
| `p50Ms`, `p99Ms`, `p999Ms`, `maxMs` | A put's wait, from when it was due to its answer, rounded up by under 1%. |
| `deliveryP99Ms` | From when a put was due to the last take of its item. Long runs time an even sample of at least a million items (100,000 with several processes). For a take entry: to that entry's takes. |
| `unanswered` | Puts that never completed or never fitted the client's window. Each counts as having waited until the load stopped. |
| `findings`, `undecided`, `errors` | If there are any: examples of the violations, what the check could not settle, and clients that failed. |
| `held`, `notHeldBecause` | See below. |
| `seed`, `seconds`, `drained` | The seed, the measured time, and whether step 4 finished with every item accounted for. |

A rate is **held** when at least 99% of the puts that fell due complete (by 100 ms after the end), `p99Ms` ≤ 100, `deliveryP99Ms` ≤ 200,
`worstClientP99Ms` ≤ 250, the backlog is under one second's worth, and `refused`, `unknown` and `violations` are 0. A run that
did not drain, or in which a client failed, is not held.

Give every process the same options and `--start-at`, late enough for all to deploy and open. The machines' clocks must agree to
within the precision that you want of `deliveryP99Ms`, and to within 100 ms if processes share a connector with a `lossy` or a priority.

```console
$ T=$(($(date +%s) + 60))
$ bin/tidelock bench load.yaml --start-at $T --site a --part 1/2 --result a1.result    # and 2/2, and likewise at b and c
$ bin/tidelock bench load.yaml --merge *.result
```

`--site` picks the clients at one site, and `--part I/N` one of N shares of those; either works alone. Processes get whole
connectors of about equal load if there are enough. Each prints a report of its own, marked `partial`, with no verdict. `--merge`
refuses results that differ in their settings, overlap, or leave a client out.
