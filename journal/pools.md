# Pools, bags, and puts that cannot flow

The manual has [today's rules](../docs/internals/pools.md). This page has the reasons.

## The problem

A request should book a berth, a crane and a truck that fit it, or none. Four ways to write that with 0.5.0 were tried, and none was usable.

| Way | Result |
|---|---|
| A guard over fifos | It sees only their heads. |
| Resources wait as puts | Right, but one request that no truck fits made the others take 0.5 s, and twenty made half outlast 5 s. |
| A `join` by class | Equal classes only, and nothing can be withdrawn. |
| A list in a cell | 67 ms with 500 trucks, and past the limit of iterations with 6,000. |

The second has two causes. A failed guard blamed all its inputs, so an unfit request tried every berth with every crane with every truck. And a port was parked or searched as a whole, so each step did that again.

## What a pool is

| Option | Verdict |
|---|---|
| One primitive with four ends | Half of it parts regions and half does not. Every analysis asks `isBuffer`, and would need a third case. Not built. |
| A buffer, and a new synchronous primitive behind it | Each analysis has a default for unknown channels, which passes inputs on. That is wrong here, and silently. Not built. |
| **A buffer, and a rule with a new guard** | Chosen. The deadlock analysis, the judge of edits and the history checker know rules already. A bag is the same buffer without the rule. |

"The oldest with which the whole step can fire" needs care once there are several. A step is ruled out if the same sources could fire with an older item, rack by rack in a fixed order.
The first draft compared steps with the same wires. It lets a young item pass an old one that a filter would send another way, so the reference uses sources. The history checker does use wires, since a history does not show which takes were missing.
An order by declaration alone fails where one pool's item asks another that was declared earlier, and skipping pools whose requests differ can make a cycle of steps that rule each other out. So askers come first, and a pool may not ask itself.

Nor may its item come back unchanged within a step. The item is still held then, so it became a dead letter, as its own duplicate, and a warning was all that `check` gave. To let it in, the test for duplicates would have to wait until the search knows the whole step, in the reference and the history checker too. A `fifo` on the way does the same, so the deploy is refused. A way that changes the item keeps the warning, since it may give a new id.

## Who is tried again, and when

| Option | Verdict |
|---|---|
| Only a new item searches, against all old ones | The oldest request no longer goes first, and each new berth still meets every unfit request. Not built. |
| Sleep until an end that the search read has changed | The pools change 60,000 times a second, so nothing would sleep. |
| Wake all that a new item may fit | With scarce resources, each release would try every request. |
| **Sleep on a wish, and wake one at a time** | Chosen. |

Sleepers hide from each other's proofs, so two that fit could sleep for ever. The first rule against that treated each waking as a new item. On paper it never ends: two ports wake each other in turn.
A waking now concerns only those that went to sleep later, and wakes them at once.

The simulator's progress oracle found one bug in 20 of the first 94 seeds: the first sleeper of a region was never woken, by an off-by-one in the searches' numbers.
The new connectors also showed an older mistake in the history checker. It took an item that left a mailbox or bag for the last copy of one that a fifo still held, and so called true histories false.

### Across a cut

At first nothing slept in a cut region, on the guess that loans and offers would outdate every proof. They do not: a mirror's lanes report their items as a port's do, and an end that is not at hand is a lack like any other.
Three rules were missing. An offer can put another item in a sleeper's place, and a new view of the fragments must wake all. A verdict or a failed round also changes a lane's first item, which 2 of 1,200 seeds showed by a false refusal.

The simulator ran `benchmarks/matching`'s guard with its 650 resources on three shards, once each on a busy machine:

| Unfit requests that wait | Processor time for a booking before, ms | After |
|--:|--:|--:|
| 0 | 4.4 | 3.3 |
| 20 | 134 | 3.9 |
| 200 | 1,130 | 2.1 |

## The cost of a booking

A booking is one step that uses four racks, and three more that put its resources back. At first these took 50 µs of one thread, so the benchmark stopped at 19,500 a second.
The shares are of that thread's samples, at 8,000 a second on a busy machine. Together the two changes took its samples from 2,665 to 1,914, in one run each.
On a quiet machine, three runs at 20,000 a second booked 15,300 to 17,800 before them, and all after. Those after had 5 s more warm-up. Their p99 was 152 to 490 ms, with two or three clusters on the machine. Alone on it, after 20 s of warm-up, the same code had 76, 37 and 55 ms.

| Cost | Before | Change | After |
|---|---|---|---|
| The index, a treap, in cache misses | 28% | A B-tree with 32 entries a node | 17% |
| `[a, b, c, d]`, which parsed four items and encoded them again | 20% | [`Assembly`](../automaton/src/main/java/dev/tidelock/automaton/cel/Assembly.java) joins their text, if that gives the same bytes | 4% |

The rest is flat: reading fields takes 12%, and the log 9%. Collections pause for longer than with a fifo, since each copies the resources that have come back since the last.

## What is left

- All of a rack's items are in the heap. Paging them would put a disk read inside a search.
- Only numbers are indexed as a range. With dates as text, a search goes through the items of the request's key.
- Patience is off in a region with a rack, so small requests can keep passing a large one. Reserving for it would contradict "the oldest that fits".
- In a cut region with no guard, nothing sleeps. A search there tests each waiting put once, which took 3 µs in the simulator on a busy machine. Sleeping there would change every cut region with a filter, such as Quaymark's, and was not tried.
