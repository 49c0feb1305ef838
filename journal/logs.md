# Logs and subscribers

Before 0.6.0 a taken item was gone. A second reader needed a redeploy and a buffer of its own, and began empty. A `log` keeps each item once, for any number of names.
[Inside](../docs/internals/logs.md) has the rules.

## Choices

| Question | Choice | Against |
|---|---|---|
| Where do the items lie? | In a backlog's chunks, which moves, changes, backups and limits already handle. | A file format of its own would need all four again. |
| When does a cursor move? | In the take's own record. The outcome is kept until `done`, as at any port, so a subscriber has exactly-once delivery without a commit of its own. | Kafka's consumers save their offsets apart, and get items again after a crash. |
| When is the envelope made? | As the item enters, on each copy. Takes, feeds and `inspect` then pass stored bytes on. | Wrapping at each take would save about 50 bytes an item, and cost a copy for each subscriber. |
| What does a laggard do? | It holds writers back, and `status` names it. | Dropping its items would be a silent loss. |
| And a throwaway name? | It holds nothing, so a killed `take --follow` cannot fill the log. Behind the oldest item it is refused until it seeks. | Moving it on after one refusal would hide the gap from a library that had started that take ahead. |
| What if a filter fails? | One take is refused in the item's place, and the cursor passes. | A dead letter would concern every subscriber. Stopping would let one bad item fill the log. |
| What becomes of unacknowledged takes in a seek? | The libraries drop them, and HTTP keeps them unless asked. Those that are sought, and that the log has dropped, stay. | A library's reader gets its kept items first, so it would begin with items that it had not sought. |
| Do unacknowledged takes hold items in the log? | No. They are kept as outcomes, and a seek spares them. | An HTTP reader that never says `done` would fill the log and stop its writers. It would also need a new format, and do nothing for items that had gone already. |

## What checks it

| Oracle | Judges |
|---|---|
| `LogModel`, in `sim/seeds log` and `mixed` | Each step, take, seek and drop of the engine, under its faults, changes and restores |
| `LogHistory`, in `verify` | That each subscriber's takes follow its seeks without a gap, that all see one item at an offset, and that nothing went early |
| `Topic`, in `sim/seeds cluster` | A log's history on whole servers, with moves, changes and backups |
| `faults/exactly_once/subscribers_meet_kills.py` | Real servers under kills |
| `bench` | One subscriber against the puts, and the others against its bytes |

## Limits

- Libraries before 0.6.0 do not say that a name is throwaway. If such a reader is killed, its name holds items until it is forgotten.
- A seek over partitions is tried at all first, but is not atomic. A fault between the two can leave it half done, which it then says.

## The speed of a replay

The reader's one thread is the limit. These replayed 6 GB from the disk in turn, on 12 cores. Kafka then replayed 4 GB from the disk at 1,104,000, with a reader that checks only each item's number.

| Design | Thousands a second | That thread's µs an item |
|---|---|---|
| The first | 668, 704, 622 | 1.33, 1.25, 1.46 |
| Large responses are parsed without a copy of the whole | 706, 733, 699 | 1.26, 1.20, 1.25 |
| And the socket is read in up to 512 KiB, in place of 64 | 873, 879, 759 | 0.94, 0.94, 1.12 |

The last was kept. It is still a fifth or more short of Kafka.
