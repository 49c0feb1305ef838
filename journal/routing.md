# Routing and gathering

A [partition](partitions.md) is an ordinary connector, with ordinary sessions. So the clients must pick a partition for each put before they number it, and make one reader out of many sessions.
[The manual](../docs/routing.md) has the rules.

## The hash

| Option | Verdict |
|---|---|
| Murmur3 or xxHash | Python would need a compiled package, or a loop over the bytes. |
| CRC-32 modulo N | Java and Python have it in native code, and TypeScript needs ten lines. But a CRC is linear, so patterned keys can share the few bits that count. |
| **CRC-32, times an odd constant, scaled to N** | One more multiplication. Three patterns of 16,000 keys each fell within 12% of even, over 16 partitions. |
| A consistent hash | N changes only while nothing is held, so no item ever moves. |

A number is hashed as its nearest double, since that is all that JavaScript reads. Two integers beyond 2^53 may thus share a partition, which harms no order.

The key could have travelled beside the value. The server would then have had to read the value anyway, to check it.
Finding the key costs a pass over the whole item, since the last of a repeated name counts, as in expressions. The scanner that does that for filters moved to the module `keys`, which the client can use on Java 17.

A ticket's partition is in ten bits of its serial. A prefix such as `3@` would have been easier to read, but every released library knows a ticket by its form.

## A take belongs to one partition

A take that is posted to eight partitions may complete eight times. A named reader can keep the surplus, since its next session gets it.
An unnamed one cannot: `tidelock take`, run once for each item, would strand seven of eight.

| Option | Verdict |
|---|---|
| Post to all, and cancel the rest at the first item | With a backlog, all complete before the cancel arrives. |
| Look at each in turn, and post to all only if all are empty | The first burst then strands as much. |
| Give items back | A history would show two completed takes of one item. |
| A hint from the server that a take could fire | Where several readers must take together, there is no such moment. |
| **No more takes than callers, moved about** | Exact. An idle reader with one caller is refused about five times a second at each partition. |

Readers that go round on their own would seldom meet at a replicator without buffers: three of them among eight partitions, one time in 64. So when nothing is due they wait at the partition that the time of day picks.
That is a guess about clocks, and only speed rests on it.

A worker is such a reader too. One that took ahead would hold a job from every partition while other workers stood idle.

The verdict on a timeout uses no timer of its own. A caller is refused once each partition has refused a take that ended at or after its deadline.

## A partition that is down

The first design had the opening wait for all partitions, which is simplest for `nextSeq`. One partition that was down then kept a service from starting.
Now each opens in the background, and puts wait for it without numbers.

Opening on first use saves streams, but a named writer that has been replaced could then take a partition back hours later. So named sessions open all at once, and one that is superseded anywhere gives up the openings that it has left.
In Java, unnamed writers open on first use. In Python and TypeScript they do not yet.

`put` runs one of its old streams for each partition. One stream over all would have needed a list of numbers to repeat, and a repeat could have fired again where a throwaway name had settled and been erased.

## What cannot be had

**A take at every partition, and no surplus.** A reader has one caller, and takes waiting at A and B. An item comes to each at the same moment. No step spans two partitions, so neither knows of the other's, and both complete.
If the reader then stops, and has no name to come back under, one acknowledged item has reached nobody. So it may wait at only one. That is no excuse for a `lossy` at the other: [such a reader is now rejected there](standing-takes.md).
For the same reason a timeout's verdict asks the partitions one after another. At 1,024, on a busy machine, a take with a timeout of 0.2 s took 4 s in TypeScript and 14 s in Python.

**A new subscriber that misses nothing, and waits for no partition.** A name takes its first item at A, while B is cut off from it and from all other servers, but not from its own writers. B cannot tell this run from one in which no such name exists.
There it must let its items go after their time, or a full log would hold its writers for a partition that is not theirs. So one of three gives way:

| Gives way | Cost |
|---|---|
| B drops nothing while it cannot hear all others | Each partition's writers depend on every other partition, always. |
| The name begins at B whenever it first gets there | It has had items, and silently misses others. That was [a bug](bugs/first-take-subscribes-in-part.md). |
| **The name's first item waits for B** | One wait in a name's life, which a reader of a subset does not have |

## How bench shares a hot port

One writer's thread gives out at about 400,000 puts a second. So `bench` thins a client's Poisson stream by partition: each partition gets a client of its own, with the keys that belong there and their share of the rate.
The sum is the same stream, and each part can run on any thread or machine. Each put still goes through the library's routing, so its cost is in the figures.
What this does not measure is one writer that feeds all partitions. `benchmarks/interfaces` times that.

Processes get whole partitions, the heaviest first. The first weights counted every reader as if it got all of its connector's items, so on 80 machines a process with routers had little to do while others queued.
The weights now come from the connector's routes. For `keyed` at 1,500,000 over 42 processes, the busiest is planned at 1.17 times the mean.
Forty-two processes that each deployed all 156 connectors were turned away as busy. Each now deploys only what it drives.

## One hot connector on 32 cores

`benchmarks/cost --workload examples/quaymark/hot-keyed.yaml`, with nine servers at three sites. Each row is one run of 25 s after 20 s of warm-up, without a violation.

| Offered | Data on | Completed | p99, ms | Servers' µs | Load's µs | Busiest thread of the load | Disk, MB/s | Cores lost to the host |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 600,000 | Disk | All | 38 | 17.9 | 9.7 | 60% | 999 | 1.8 |
| 750,000 | Disk | All | 73 | 15.5 | 8.9 | 70% | 1,240 | 0 |
| 900,000 | Disk | 825,000 | 13,959 | 15.7 | 10.2 | 79% | 1,418 | 1.7 |
| 900,000 | Memory | All | 59 | 13.3 | 8.6 | 79% | | 0 |
| 1,200,000 | Memory | 1,004,000 | 16,908 | 14.0 | 9.2 | 85% | | 0.1 |

Three copies of 512 bytes at 900,000 a second are 1,382 MB/s, and all nine servers share one disk, which gave out at about 1,400. The runs in memory save nothing, and only show what is next in line: the load's threads.

A profile of the load was flat. Three things stood out, and were changed together:

| Was | Share | Now |
|---|---|---|
| Clients got the 12 threads in turn. | The busiest had a writer and three readers, and the lightest three readers. | They are dealt out by expected work. |
| A binary search for each skewed key | 7% of the samples | An alias table |
| A copy of each item, to find its key | 16% of the allocation | The item's own array |

Finding the key and hashing it were 8% of the samples. The three changes have not been timed on 32 cores.

## Through each interface

One queue against eight partitions, with items of 100 bytes and three servers. These are single runs, in thousands a second.

| Interface | Machine | Puts, one | Puts, eight | Takes, one | Takes, eight |
|---|---|--:|--:|--:|--:|
| HTTP, 64 clients | 32 quiet cores | 16 | 18 | 18 | 19 |
| HTTP, 8 clients with batches of 1,000 | The same | 706 | 796 | 561 | 668 |
| The commands, a million lines | 4 busy cores | 148 | 151 | 94 | 76 |

The libraries ran on the four busy cores with rounds of only 20,000 items, so these microseconds of processor time are rough. The values were JSON text, which a writer must parse for its key.

| Library | A put, one | A put, eight | A take, one | A take, eight |
|---|--:|--:|--:|--:|
| Java | 3.5 | 5.0 | 7.3 | 5.8 |
| TypeScript | 9.4 | 7.5 | 6.1 | 5.3 |
| Python, asyncio | 8.6 | 17.9 | 9.2 | 12.8 |
| Python, blocking | 6.2 | 24.6 | 8.2 | 14.5 |
| The same, with one batch for all sessions | 7.4 | 16.2 | 10.2 | 14.9 |

The blocking client hands a row of puts to one errand, and that row broke whenever the next put was for another session. What is left is probably the parse, the hash and smaller messages.
