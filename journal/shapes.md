# Workloads of other shapes

## The problem

The product was tuned on Quaymark: 512-byte items, many small connectors and a steady rate. `examples/shapes` has
workloads that differ from it in one way each, and `benchmarks/shapes` runs them on six servers at three sites.

## The worst gap: a large connector was split at a one-place buffer

With 256 puts outstanding, a chain of 1,000 one-place buffers with filters between them passed 20 to 35 items a second,
and an item took 20 to 33 s to arrive. The servers were nearly idle.

**The wrong guess** was the budget for steps that serve no port, which makes a spinning ring rest. Exempting the chain's
steps changed nothing. The guess did find another fault: a shard that only passes batches from one buffer to the next
was made to rest, and `InnerStepsTest` failed on it. Now a step is free if it empties a place of a buffer on no ring,
since such steps run out (7d7ac0f).

**The cause** was placement. At 2,000 channels the connector counted as large and was dealt to two shards, and its
largest buffer had one place. A split buffer passes its capacity once in a round trip and two commits. Buffers with
under 64 places are no longer split unless a rule says so (bfea2c2), and the same run passes 323 items a second. That is
323,000 steps a second on one engine thread, with a flat profile. The price is that a connector with only small buffers
never uses a second shard.

## Figures

One run at 8fa5fd3 with 5 s measured, on 32 cores that other jobs kept at a load average of 45 to 65, so times are high
and tails are noisy. No run had a violation. Processor time is that of all six servers. At low rates it is mostly the
fixed cost of commits and heartbeats, so compare it only between equal rates.

| Workload | Puts a second | p50 / p99, ms | Processor µs a put |
|---|---|---|---|
| `channel` | 19,945 | 10 / 26 | 67 |
| `corridor-folded`, with four readers | 19,992 | 20 / 52 | 63 |
| `chain`, 1,000 buffers that fuse | 20,010 | 13 / 35 | 44 |
| `request-reply`, 12 connectors | 20,009 | 17 / 47 | 233 |
| `bursts`, at 100,000 a second | 9,970 | 38 / **185** | 95 |
| `filters`, 200 on each item | 2,033 | 13 / 31 | 426 |
| `ten-times` | 2,002 | 20 / 31 | 454 |
| `chain-checked` | 99 | 20 / 34 | 9,656 |
| `values-16k` | 2,016 | 14 / 63 | 1,799 |
| `values-1m` | 34 | 25 / 70 | 30,298 |
| `values-1m-cut` | 14 | 64 / **135** | 83,382 |
| `token-ring`, closed loop | 65 | 46 / 60 | 10,464 |
| `chain-spread`, closed loop | 28 | 35 / 53 | 42,624 |
| HTTP puts, 1 client | 154 | 6.3 / 7.3 | |
| HTTP puts, 64 clients | 5,778 | 9.3 / 25 | |
| HTTP takes, 64 clients | 6,850 | 8.4 / 23 | |

The two misses held in other runs on the same machine: `bursts` with a p99 of 52 and 67 ms on warmer
servers, and `values-1m-cut` with 94 ms. A 1 MB put or take over HTTP took about 40 ms. On the command line, `put` and
`take` took 0.7 s, `status` 1.0 s and `check` of `big.treo` 3.1 s; `put` from stdin sent 50,000 lines in a second.

Closed loops on one connector, in single runs of 5 s before the two fixes, show the ceilings:

| Connector | Puts a second |
|---|---|
| One channel / the folded corridor | 84,000 / 90,000 |
| 200 filters that compare a field / that call `startsWith` | 30,000 / 6,800 |
| Ten times a manifest, with 31 readers | 16,600 |
| 20 transformers, with a one-place buffer after each | 4,600 |
| 1 MB values to four readers | 103 |

## A miss and three slower tails that were not the servers'

One run at 6985cd8 missed `values-1m-cut` without saying why, and three p99s were worse than in one run at 0.1.0.

**The miss was almost surely the load generator's.** The figures that the run kept were within their limits. But `bench` compared the puts *answered* in the measured time with those that *fell due*
in it. Of 45 puts, one in flight at the end is over 1%, and at 15 a second and 40 ms each that happens in about one run of three. Since 428ab25 it counts the puts that fell due and
completed by 100 ms after the end, and the script prints the reasons for a miss. The 11 a second were Poisson's: 4 s should bring 60 puts, give or take 8.

**The tails did not come back.** The release (aebbefa) and 428ab25 took turns three times on a quiet machine. Two shapes ran twice in each turn.

| p99 of a put, ms | 0.1.0 | 428ab25 | The run in question |
|---|---|---|---|
| `channel` | 19, 12, 14 | 12, 12, 12 | 18 |
| `corridor-folded` | 89, 22; 23, 22; 23, 22 | 21, 23; 22, 20; 21, 20 | 40 |
| `bursts` | 50, 53; 31, 31; 31, 31 | 32, 33; 31, 37; 34, 31 | 64 |
| `values-1m-cut` | 211, 78, 66 | 74, 52, 57 | 69 |

In the release's first turn the machine's processors waited 39 s for their host, against 4 to 15 s in the others, and it shows the same pattern. So that is the likely cause,
though 6985cd8 itself was not run again. A p99 over 4 s is set by one pause of 40 ms.

The comparison did find two differences, and both remain:

- Delivery's p99 rose from 13 to 16 ms in `channel` and from 33 to 44 in `bursts`, which fits the [gathering of readers' answers](pressure.md). Sending at 32 items
  would undo most of it, but would about double the responses in `handoff`, which is short of cores. It was not tried.
- `channel` cost the servers 74 to 80 µs a put against 46 to 55, and 48 at 6985cd8. Since then a fast writer sends every 2 ms instead of 4, which [cost](client-batching.md#one-rule-for-load)
  a quarter more in all. Four runs in a row on one cluster cost 84, 92, 68 and 57, so the guess for the rest was the compiler. But a warm-up of 20 s instead of 6, with another workload,
  left it at 74. It was not profiled.

## What remains

- A one-place buffer that a rule splits across sites passes about 30 items a second, and a token moves in 13 to 15 ms.
  Both wait for links and commits, not for a processor.
- Profiles of 1 MB values show no single cost: sockets, the disk, the collector and copies each take a few per cent.
- In a cut connector the first bursts are slow (p99 170 ms, then 70), probably while its readers' stock of takes grows.
