# Checking histories

Clients see only steps at ports. A checker has to guess the order of concurrent steps and all hidden moves. Quaymark's `dispatch` has 21 hidden
moves an item, one of them a choice among 14 conveyors that shows only when the item is taken.

## The search

It goes depth first and remembers states. Three things keep it near linear:

- **Forced moves.** If a region can only make one move next, whatever its neighbours do, that move is made with no branch. Chains of buffers vanish.
- **Foresight.** A move is dropped if it takes the last copy of an item away from a port that got it later, or puts items into a buffer in
  another order than they came out.
- **Steps by propagation.** Items are pushed forward from their origins, so a step costs what flows. The reference's tables are only the oracle.

A stuck search says little and may not finish, so the history first goes through the live checker, which names lost, doubled and reordered items.

| Order of concurrent puts | `dispatch`, 3 clients a port, 100,000 calls, up to 400 overlapping |
|---|---|
| By their own answers | Stopped after about 45 s |
| By when their items are taken, carried back along each client's order and real time | 17 s |

With one client a port it took 9 s either way. All times are from a 32-core machine with a load average of 50 to 110.

At e79a39d, a real Quaymark history of 1,158,870 calls, with a server killed in it, was explained in 31 s, reading included.
Three takes deleted from another real history were each reported.

Still undecided on real histories, with two clients on every port and full buffers: two buffers merging into a third, the same through a priority
merger, and a transformer that maps all items to two values. Making puts wait their turn took the first from step 238 to step 499 of 3,852,
and no further. With one client a port all three are explained.

## When a request was surely waiting

A client's record cannot show that a take had arrived, so no loss is provably wrong. The options were to check nothing, to count from the sending
(which blames every honest race), or to assume a bound. The bound is 2 s, the promised length of a failover, and only requests that were
answered in the end count.

## Wrong guesses

Both were found by random histories from the reference, and both have a test now.

- Moves at one instant need trying only when one is ruled out alone. No: two can each be allowed, and each take away the other's reason (seed 19280).
- A cycle of reasons that runs with the flow means that no item can arrive. Not through an automaton, which may give a constant back to its own
  input. Here the search was right and the tables were wrong (seed 15939).

After both fixes, 100,000 random histories gave no false alarm, and 19 were undecided.

## The checker as built

### The format

JSON Lines, one request and its answer a line, in any order and in any number of files. Other fields are ignored.

| Field | Meaning |
|---|---|
| `op`, `port`, `client`, `seq` | `"put"` or `"take"`, `CONNECTOR/PORT`, and the operation's name. A repeat is another line with the same four. |
| `value` | What a put sent or a completed take got. Values compare as JSON, and numbers by all their digits, so write them as they came. With `"opaque": true` it is Base64. |
| `sentNs`, `answeredNs` | Integers on one clock, for all files. |
| `outcome` | `"completed"`, `"refused"` or `"unknown"`. Leave it out, with `answeredNs`, if no answer came. |
| `step` | The step id of a completed operation. |
| `drained` | Optional. `true` on a take that was withdrawn only when the cluster was healthy and nothing more arrived. `bench` writes it. |

The history must hold every operation on its connectors, unanswered ones too, and must begin with no client's items in buffers or cells.
Tokens may be wherever an earlier run left them, unless you give `--fresh`.

### What is checked

Each connector goes through three stages, and stops at the first that finds something.

1. **Records.** Repeats agree. The operations of a step lie in one region, on different ports, and overlap in time.
2. **Items.** If all values differ and the connector makes none of its own, the history is replayed to the live check.
3. **Order.** A search looks for a sequence of allowed steps, with hidden moves between buffers, that respects real time and each client's
   `seq`. An operation with no known outcome may fire at any time after it was sent, or never. If the readers waited to the end, the
   sequence must end where none of them could get another stored item.

| Violation | Meaning |
|---|---|
| `LOST`, `DOUBLED`, `REORDERED` | An acknowledged item never arrived, arrived too often, or overtook another in the same buffers. |
| `HALF_DELIVERED` | Only some of the operations of a step completed in it. |
| `CORRUPTED`, `INVENTED` | A value arrived changed; nobody put it, or it cannot reach that port. |
| `REFUSED_BUT_DELIVERED` | An item arrived although its put was refused. |
| `SHARED_STEP` | Operations that cannot have fired together report one step id. |
| `ANSWERS_DIFFER` | A repeat got another answer. |
| `OVERFULL` | More items were under way than the buffers hold. |
| `NOT_ALLOWED` | No order explains the history. The text names the step at which the best attempt stuck. |

### What a history cannot show

- A client cannot see when its request arrived. A `lossy` or a priority is held to a request from 2 s after it was sent, and only if it was
  answered in the end. A request that a fault delays for longer can look as if it had been passed over. `--arrival-bound` sets the time.
- An item that never arrived may still be in a buffer. It is lost if a later one in the same buffers arrived, if each of its connector's
  readers has a `drained` line, or if you give `--drained`. It is undecided if all readers merely went on until they were refused.
- A cell's item may go to `dead-letter` only if an expression that it can reach fails on it, or on a value made from it. The search does
  not ask whether the rest of that step was ready. If the ways to a region's expressions are over 200 nodes long, or too many to follow,
  any cell before them may be emptied. The same holds for a buffer's item, but an expression that reads it together with another
  input of an `#RBA` component is taken to fail.
- `verify` counts iterations and a result's size as servers do, but only estimates the [cost of an evaluation](../docs/limits.md). An item on which that
  may pass the limit can arrive or go to `dead-letter`. The estimate is high for loops over a thousand elements or more, for searches in long texts, and for computed patterns.
- A `delay`, `join` or `jobs` is checked for being early, but not for being late. So an item that is still in a delay, an open group or a lease at the end is
  never called lost. A connector that takes `attempt` or `job` from beside a ticket leaves the search undecided.
- Progress, fairness and the contents of dead letters are not checked.

The search says "undecided", and how far it got, when its budget runs out. That happens when a connector moves for ever by itself, or when
several clients share ports and values do not reveal their order, as behind a transformer that maps many items to one value.

### The reference semantics

`Reference` builds the whole product of a region's colouring tables, gives values to the wires, and rules out needless losses and priorities
that were passed over. `RandomConnectors` makes small connectors from a seed.

```java
Reference reference = new Reference(RandomConnectors.generate(seed));
List<Step> allowed = reference.steps(reference.initial(), List.of(Request.put("in0", "writer", Value.json("1"))));
```

Tests hold the checkers to it: histories that it generates must be explained, and the search must find the same steps as its tables.

```
mvn -pl verify -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest='RandomHistoriesTest,EnumeratorTest' -Dseeds=30000
```
