# Checking a run while it is under load

The manual has [today's rules](../docs/internals/bench.md#what-it-checks). This page has the reasons.

`bench` has to say whether every item arrived exactly once, at 300,000 puts a second for 30 minutes, with writers and readers of one
connector in different processes. That is 540 million items.

| Option | Why not, or why |
|---|---|
| A table of items under way | Needs a put and its takes in one process. Not built. |
| A bitmap for each writer and port | 68 MB for each port that an item reaches, and filters and routers leave holes that do not compress. Not built. |
| Sums of hashes for each writer, kind of item and reader | Constant size, any order, merged by adding. Chosen. |

Sums prove that two bags are equal, and name the item when they differ by one. They cannot show that one bag is part of another, which is all
that holds behind `lossy`. So each connector also keeps a sample of whole operations, picked by a hash of the item or the step, which
every process picks alike. A short run fits in the sample entirely.

Which bags must be equal comes from the graph: a walk gives the fewest and most copies that a set of ports can get. With filters left
open, Quaymark's eight screening stages give 0 to 256 copies, which checks nothing. With filters evaluated on the drawn fields it is exactly 1.
The item's id carries its kind, so a reader can file it without knowing the writer.

Measured at e79a39d, one thread, 156 manifest connectors, 20 million puts and 80 million takes, on a machine that was also running builds:

| CPU for an operation | Heap afterwards | All digests | Final judgement |
|---|---|---|---|
| 237 ns | 92 MB | 0.76 MB | 0.57 s |

What it gives up: unknown puts are tried only as a prefix, or singly, and are otherwise just counted. Fill is known only at up to 128 instants.
Behind an automaton or a cycle it knows little more than where an item can get to.

## Items that are late, and losses that are wrong

An outside check found two false reports. With its readers disconnected, `bench` called buffered items lost: five quiet seconds on an available
cluster had counted as drained. And beside a run in which `verify` found 68 wrong losses at a `lossy`, `bench` found none.

For the first, the run now ends by reading the buffers' fills, and each item in a buffer excuses one missing item at the ports behind it. Calling such
a run "not drained" was the smaller change, but that excuses a whole capacity, and would have hidden real losses. The fills were wrong too: they left
out the items in a split buffer's writing half. A test then showed that takes with no outcome excused an item which a later one had overtaken; for a sole
reader they no longer do.

| Option for wrong losses | Why not, or why |
|---|---|
| A live rule: a gap in a writer's items while an old take waited | Covers a whole run, but only a `lossy` straight before a port. Buffers, filters and priorities would each need a rule. Not built. |
| Judge the sample of items | Misses single losses in a long run, and needs the same rules. Not built. |
| Keep the calls in memory for `verify`'s search | Hundreds of megabytes of young objects, whose collection would show in the p99. Not built. |
| Write them to a temporary file, up to a limit, and search that | One logic, and no cost for connectors without a `lossy` or a priority, such as Quaymark's. Chosen. |

On `blowup.yaml` at 20,000 puts a second, the limit of 256 MiB was reached after 823,710 operations, and the rate was held. The whole command took 36 s for
20 s of load, on a machine with a load of 38. A wrong loss after the limit is found only by `--history` and `verify`, and the report says so.
